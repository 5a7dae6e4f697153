"""One tenant holds every inbound turn of a node's link, and stops another's Puts.

Only reads tell the link's queue whose they are. A Write says that it has waited an hour, and sits on its
turn.
Passes if the victim's Puts are all stored, within 10 times their normal wait. `control` has no attacker,
and `tenants` has three.
"""

import collections
import itertools
import multiprocessing
import select
import statistics
import sys
import time

from harness import KIB, MIB, payload
from harness.wire import namespace_id
from lib import TOKEN, Key, Message, NodeMessage, Raw, new_pool, quota, tenant
from verdict import verdict

EVILS = ["evil", "worse", "worst"] if "tenants" in sys.argv else ["evil"]
pool = new_pool(nodes=1, replicas=1, memory="1GiB", token=TOKEN)
for evil in EVILS:
    pool.run("quota", f"{evil}/*", "256MiB")
victim = tenant(pool, "chat", timeout=5, replicas=1)


def time_puts(tag):
    waits, ends = [], collections.Counter()
    for i in range(5):
        data, began = payload(f"{tag}{i}", 4 * MIB), time.monotonic()
        ends[victim.put(f"{tag}{i}", data).value] += 1
        waits.append(time.monotonic() - began)
    return statistics.median(waits) * 1e3, dict(ends)


def attack(name, token):
    """Thirty Writes wait at any time. Those that are told to send do not, and the oldest of them hang up."""
    meta, poll, lines, sitting = Raw(pool.address, token, name), select.epoll(), {}, collections.deque()
    for i in itertools.count():
        while len(lines) >= 30:
            for fd, _ in poll.poll():
                if lines[fd].get().write_answer.status != WAIT:
                    poll.unregister(fd)
                    sitting.append(lines.pop(fd))
            while len(sitting) > 12:
                sitting.popleft().socket.close()
        key = Key(name_space=namespace_id(name), high=i, low=i)
        meta.put(Message(claims=[dict(tag=1, key=key, attempt=1, size_bytes=256 * KIB, replicas=1)]))
        ticket = meta.until("claim_answers")[0]
        for target in ticket.targets:
            line = Raw(target.node, token, name, NodeMessage)
            times = dict(waited_us=3600 * 10**6, patience_us=5 * 10**6)
            line.put(NodeMessage(write=dict(object=ticket.object, target=target, in_steps=True, **times)))
            lines[line.socket.fileno()] = line
            poll.register(line.socket, select.EPOLLIN)


WAIT = NodeMessage().write_answer.DESCRIPTOR.fields_by_name["status"].enum_type.values_by_name["WAIT"].number
normal = time_puts("a")
attackers = [
    multiprocessing.get_context("fork").Process(
        target=attack, args=[f"{evil}/model", pool.token(f"--write={evil}/*")], daemon=True
    )
    for evil in EVILS
    if "control" not in sys.argv
]
for attacker in attackers:
    attacker.start()
time.sleep(1)
attacked = time_puts("b")
assert all(attacker.is_alive() for attacker in attackers), "the attacker gave up"
print("problems:", pool.status()["problems"], "the quota shows:", quota(pool))
shown = set(attacked[1]) != {"stored"} or attacked[0] > 10 * normal[0]
verdict(shown, f"the victim's median Put went from {normal[0]:.0f} to {attacked[0]:.0f} ms, {attacked[1]}")
