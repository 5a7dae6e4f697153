"""A token that may only read a namespace still stops every restore of its tenant, by its owner or by any
other reader.

A share of the link is for a tenant, and the tenant is that of the namespace, not of the token.
Passes if the victim's restores are whole, and within 10 times their normal wait (medians).
With `control` the victim is of another tenant, as in link_sitters.py.
"""

import sys
import time

from greedy import HOUR_US, sit, start, targets_of
from harness import MIB, payload, save, turn_near_copies_off
from lib import TOKEN, judge_restores, new_pool, tenant, time_restores
from verdict import verdict

turn_near_copies_off("its repeated reads must cross the nodes' links")

SHARED = "shared/prompt"
OWNER = "chat" if "control" in sys.argv else "shared"
pool = new_pool(nodes=6, memory="256MiB", token=TOKEN)
victim, keys = tenant(pool, OWNER, timeout=5), [f"c{i}" for i in range(8)]
victim.publish(keys, [payload(key, 4 * MIB) for key in keys])
save(pool.client(namespace=SHARED), "p", 1, MIB)
targets = targets_of(pool, SHARED, pool.token("--read=shared/*"))

normal = time_restores(victim, keys, 4 * MIB)
attacker = start(sit, targets, HOUR_US)
time.sleep(1)
attacked = time_restores(victim, keys, 4 * MIB)
assert attacker.is_alive(), "the attacker gave up"
print("problems:", pool.status()["problems"])
verdict(*judge_restores(normal, attacked))
