"""Two tenants stop a third tenant's Puts: they write at full speed, and say that their Writes have waited an
hour, have begun, and are restores.

Passes if the victim's Puts are all stored. With `control` they tell the truth.
"""

import itertools
import sys
import time

from greedy import FORK, HOUR_US, time_puts
from harness import MIB
from harness.wire import NodeLine, namespace_id
from lib import TOKEN, Key, Message, Raw, new_pool, tenant
from verdict import verdict

SIZE = MIB
pool = new_pool(nodes=1, replicas=1, node_flag=["--max-rate=50MB"], memory="1GiB", token=TOKEN)
victim = tenant(pool, "chat", timeout=5, replicas=1)
moved = FORK.Value("q", 0)


def write_on(name: str, token: str, number: int) -> None:
    """Sends one object after another, and publishes none."""
    meta = Raw(pool.address, token, name)
    lies = {"kind": "RESTORE", "waited_us": HOUR_US, "due_us": -HOUR_US, "begun": True, "lacking_bytes": 1}
    job = {"kind": "PUT", "lacking_bytes": SIZE} if "control" in sys.argv else lies
    for i in itertools.count():
        key = Key(name_space=namespace_id(name), high=i, low=number)
        meta.put(Message(claims=[{"tag": 1, "key": key, "attempt": 1, "size_bytes": SIZE, "replicas": 1}]))
        ticket = meta.until("claim_answers")[0]
        for target in ticket.targets:
            with NodeLine(target.node, token, name) as line:
                flow = line.offer(object=ticket.object, target=target, job=job | {"id": number})
                line.supply(flow, bytes(SIZE))
                moved.value += line.flows[flow].pulled
                line.finish(flow, b"")


normal = time_puts(victim, "a", 3)
liars = [(f"{name}/model", pool.token(f"--write={name}/*")) for name in ("evil", "worse")]
attackers = [FORK.Process(target=write_on, args=[*liar, n], daemon=True) for liar in liars for n in range(12)]
for attacker in attackers:
    attacker.start()
time.sleep(1)
before, began = moved.value, time.monotonic()
attacked = time_puts(victim, "b", 3)
rate = (moved.value - before) / (time.monotonic() - began) / 1e6
assert all(attacker.is_alive() for attacker in attackers), "an attacker gave up"
verdict(set(attacked[1]) != {"stored"}, f"{normal} became {attacked}; the liars moved {rate:.0f} MB/s")
