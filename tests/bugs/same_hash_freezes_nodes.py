"""A tenant within its quota freezes every node, with small objects whose keys share `high`, and one frame of
Removes.

A node files its replicas under Key::high, which the caller chooses, and for each removed key it walks all
that share it, under its one mutex. Its heartbeats stop, and nobody can read from it.
Passes if no node is called absent, and another tenant reads all its objects meanwhile. Refusing the tenant
will do.
"""

import contextlib
import sys
import time

from harness import MIB, save, turn_near_copies_off
from harness.wire import namespace_id
from lib import TOKEN, Key, Message, NodeLine, Raw, new_pool, quota, tenant
from verdict import verdict

turn_near_copies_off("its reads must depend on the nodes that hold the pieces")

EVIL, NODES, COUNT, BATCH = "evil/model", 3, 100_000, 2000
CONTROL = "control" in sys.argv  # The same, but for keys that differ in `high`.


def key(number):
    return Key(name_space=namespace_id(EVIL), high=64 * number if CONTROL else 0, low=number)


def store(first):
    claims = [dict(tag=1, key=key(first + i), attempt=1, size_bytes=1, replicas=NODES) for i in range(BATCH)]
    meta.put(Message(claims=claims))
    tickets = [ticket for ticket in meta.until("claim_answers", BATCH) if ticket.targets]
    sessions = {}
    for address, node in nodes.items():
        writes = [dict(object=t.object, target=to) for t in tickets for to in t.targets if to.node == address]
        sessions[address] = max([end.session for end in node.write_each(writes, b"x")], default=0)
    for part in (tickets[: BATCH // 2], tickets[BATCH // 2 :]):
        seals = [[dict(replica=to.replica, session=sessions[to.node]) for to in t.targets] for t in part]
        meta.put(
            Message(
                publishes=[dict(tag=1, object=t.object, seals=s) for t, s in zip(part, seals, strict=False)]
            )
        )
    meta.until("publish_answers", len(tickets))


pool = new_pool(nodes=NODES, memory="1GiB", token=TOKEN)
pool.run("quota", "evil/*", "256GiB")  # As in docs/tenants.md.
token, victim = pool.token("--write=evil/*"), tenant(pool, "chat", timeout=2)
objects = save(victim, "v", 20, MIB)
with contextlib.suppress(ConnectionError):  # Hanging up on the tenant is a fair answer.
    meta = Raw(pool.address, token, EVIL)
    nodes = {node.listen: NodeLine(node.listen, token, EVIL) for node in pool.servers("node")}
    for first in range(0, COUNT, BATCH):
        store(first)
    print("the quota shows:", quota(pool))
    assert all(victim.get(name) == data for name, data in objects.items()), "the objects alone do no harm"
    meta.put(Message(removes=[dict(tag=1, key=key(COUNT))]))
    cutoff = meta.until("cutoffs")[0].birth
    meta.put(Message(removes=[dict(tag=1, key=key(COUNT + i), cutoff=cutoff) for i in range(256)]))
    time.sleep(0.5)
    meta.socket.close()

began, failed, reads, last_failure = time.monotonic(), 0, 0, 0
while (now := time.monotonic() - began) < max(10, min(last_failure + 5, 75)):
    name = list(objects)[reads % len(objects)]
    reads += 1
    if victim.get(name) != objects[name]:
        failed, last_failure = failed + 1, now
    time.sleep(0.1)
log = dict(pool.logs())["meta-a"]
absent, gone = (sum(news in line for line in log) for news in ("node is absent", "node is gone"))
verdict(
    failed or absent,
    f"{failed} of the victim's {reads} reads failed, the last {last_failure:.0f} s after the one frame;"
    f" nodes were called absent {absent} times and gone {gone} times",
)
