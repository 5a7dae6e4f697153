"""One tenant holds the whole inbound window of a node's link, and stops another's Puts.

Each of its Writes says that it has waited an hour, and sends nothing when it is pulled.
Passes if the victim's Puts are all stored, within 10 times their normal wait. `control` has no attacker,
and `tenants` has three.
"""

import collections
import itertools
import select
import sys
import time

from greedy import FORK, HOUR_US, time_puts
from harness import KIB
from harness.wire import NodeLine, namespace_id
from lib import TOKEN, Key, Message, Raw, new_pool, quota, tenant
from verdict import verdict

EVILS = ["evil", "worse", "worst"] if "tenants" in sys.argv else ["evil"]
pool = new_pool(nodes=1, replicas=1, memory="1GiB", token=TOKEN)
for evil in EVILS:
    pool.run("quota", f"{evil}/*", "256MiB")
victim = tenant(pool, "chat", timeout=5, replicas=1)


def attack(name: str, token: str) -> None:
    """Thirty Writes wait at any time. Those that are pulled send nothing, and the oldest of them hang up."""
    meta, poll = Raw(pool.address, token, name), select.epoll()
    lines: dict[int, NodeLine] = {}
    sitting: collections.deque[NodeLine] = collections.deque()
    for i in itertools.count():
        while len(lines) >= 30:
            for fd, _ in poll.poll():
                if (heard := lines[fd].hear()).pulls or heard.ends:
                    poll.unregister(fd)
                    sitting.append(lines.pop(fd))
            while len(sitting) > 12:
                sitting.popleft().socket.close()
        key = Key(name_space=namespace_id(name), high=i, low=i)
        meta.put(
            Message(claims=[{"tag": 1, "key": key, "attempt": 1, "size_bytes": 256 * KIB, "replicas": 1}])
        )
        ticket = meta.until("claim_answers")[0]
        for target in ticket.targets:
            line = NodeLine(target.node, token, name)
            job = {"id": i, "kind": "PUT", "waited_us": HOUR_US, "due_us": -HOUR_US, "begun": True}
            line.offer(object=ticket.object, target=target, job=job)
            lines[line.socket.fileno()] = line
            poll.register(line.socket, select.EPOLLIN)


normal = time_puts(victim, "a", 5)
attackers = [
    FORK.Process(target=attack, args=[f"{evil}/model", pool.token(f"--write={evil}/*")], daemon=True)
    for evil in EVILS
    if "control" not in sys.argv
]
for attacker in attackers:
    attacker.start()
time.sleep(1)
attacked = time_puts(victim, "b", 5)
assert all(attacker.is_alive() for attacker in attackers), "the attacker gave up"
print("problems:", pool.status()["problems"], "the quota shows:", quota(pool))
shown = set(attacked[1]) != {"stored"} or attacked[0] > 10 * normal[0]
verdict(shown, f"the victim's median Put went from {normal[0]:.0f} to {attacked[0]:.0f} ms, {attacked[1]}")
