"""One read-only token stops its tenant's owner, while an honest other tenant keeps the link busy.

Passes if the victim's restores are whole, and within 10 times their wait beside the busy tenant alone.
With `control` the victim is of a third tenant.
"""

import sys
import threading
import time

from greedy import HOUR_US, sit, start, targets_of
from harness import MIB, payload, save, turn_near_copies_off
from lib import TOKEN, judge_restores, new_pool, tenant, time_restores
from verdict import verdict

turn_near_copies_off("its repeated reads must cross the nodes' links")

SHARED = "shared/prompt"
pool = new_pool(nodes=1, replicas=1, node_flag=["--max-rate=300MB"], memory="512MiB", token=TOKEN)
victim, keys = tenant(pool, "chat" if "control" in sys.argv else "shared", timeout=5), ["c0", "c1"]
victim.publish(keys, [payload(key, 4 * MIB) for key in keys])
readers = [(SHARED, pool.token("--read=shared/*"))]  # Each has a namespace and a token.
if "two" in sys.argv:
    readers.append((SHARED, pool.token("--write=shared/*")))
if "tenants" in sys.argv:
    readers.append(("other/prompt", pool.token("--read=other/*")))
for name in {name for name, _ in readers}:
    save(pool.client(namespace=name), "p", 1, MIB)
targets = [target for reader in readers for target in targets_of(pool, *reader)]


def busy(name: int) -> None:
    """An ordinary client, which restores in a loop."""
    client, its = tenant(pool, "busy", timeout=5), [f"{name}-{i}" for i in range(4)]
    client.publish(its, [payload(key, 4 * MIB) for key in its])
    while True:
        time_restores(client, its, 4 * MIB)


for i in range(6):
    threading.Thread(target=busy, args=[i], daemon=True).start()
time.sleep(2)
normal = time_restores(victim, keys, 4 * MIB, count=8, limit_s=8)
attacker = start(sit, targets, 0 if "0" in sys.argv else HOUR_US)
time.sleep(1)
attacked = time_restores(victim, keys, 4 * MIB, count=8, limit_s=8)
assert attacker.is_alive(), "the attacker gave up"
print("problems:", pool.status()["problems"])
verdict(*judge_restores(normal, attacked))
