"""A read-only token stops another tenant's restores: its reads say that they were due an hour ago, and it
sits on the bytes that it is granted.

Passes if the victim's restores are whole, and within 10 times their normal wait (medians).
With `0` it only sits. With `two` it has two tokens of one tenant, and with `tenants` of two.
With `tokens` the two are of the victim's own tenant. `crowd` adds ten more, of that tenant or of others.
"""

import sys
import time

from greedy import HOUR_US, sit, start, targets_of
from harness import MIB, payload, save, turn_near_copies_off
from lib import TOKEN, judge_restores, new_pool, tenant, time_restores
from verdict import verdict

turn_near_copies_off("its repeated reads must cross the nodes' links")

SHARED = "shared/prompt"
pool = new_pool(nodes=6, memory="256MiB", token=TOKEN)
victim, keys = (
    tenant(pool, "shared" if "tokens" in sys.argv else "chat", timeout=5),
    [f"c{i}" for i in range(8)],
)
victim.publish(keys, [payload(key, 4 * MIB) for key in keys])
readers = [(SHARED, pool.token("--read=shared/*"))]  # Each has a namespace and a token.
if "two" in sys.argv:
    readers.append((SHARED, pool.token("--write=shared/*")))
if "tokens" in sys.argv:
    readers.append(("shared/other", pool.token("--read=shared/other")))
if "crowd" in sys.argv:
    names = [f"shared/more{i}" if "tokens" in sys.argv else f"more{i}/prompt" for i in range(10)]
    readers += [(name, pool.token(f"--read={name}")) for name in names]
if "tenants" in sys.argv:
    readers.append(("other/prompt", pool.token("--read=other/*")))
for name in {name for name, _ in readers}:
    save(pool.client(namespace=name), "p", 1, MIB)
targets = [target for reader in readers for target in targets_of(pool, *reader)]

normal = time_restores(victim, keys, 4 * MIB)
attacker = start(sit, targets, 0 if "0" in sys.argv else HOUR_US)
time.sleep(1)
attacked = time_restores(victim, keys, 4 * MIB)
assert attacker.is_alive(), "the attacker gave up"
print("problems:", pool.status()["problems"])
verdict(*judge_restores(normal, attacked))
