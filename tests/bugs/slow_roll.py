"""A rolling restart of a full pool, in which each rack is away for 23 s, evicts much of what the pool holds.

23 s is what journal/results/restarts.md gives for a node of 96 GB; repair begins after 13.5 s. No Puts are
made meanwhile.
Passes if at least 99% is kept. slow_roll [AWAY_S=23] [RACKS=6]
"""

import sys
import time
from signal import SIGTERM

from harness import wait_until
from racked import RackedPool
from verdict import verdict

away = float(sys.argv[1]) if sys.argv[1:] else 23
racks = int(sys.argv[2]) if sys.argv[2:] else 6
pool = RackedPool(2 * racks, racks, "32MiB", "96MiB")
keys = pool.store(220 * racks + 300, batch=2)
time.sleep(3)
held = pool.listed(keys)
assert 0 < len(held) < len(keys), "the pool should be full"
time.sleep(3)
for rack in sorted(set(pool.rack.values())):
    pool.wait_for_yes(rack)
    pool.end(SIGTERM, *pool.members(rack))
    time.sleep(away)
    print(f"{rack} is away: {pool.status()['objects']} objects")
    pool.start(*pool.members(rack))
    time.sleep(1)
wait_until(pool.whole, "a whole pool")
kept = len(pool.listed(held))
verdict(
    kept < 0.99 * len(held), f"kept {kept} of {len(held)} objects ({kept / len(held):.1%}), {away:g} s away"
)
