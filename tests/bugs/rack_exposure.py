"""`status` counts no object as exposed and says that a rack may go, yet that one rack's loss loses stored
objects.

  twice  a rack is stopped for 17 s and returns; later, with the gate's yes, it restarts without its memory
  drain  both nodes of a rack are drained, and return
  label  a pool without racks is given them, by restarting its nodes one by one
Passes if nothing is lost, or if both `status` and the gate warned.   rack_exposure [CASE=twice] [RACKS=5]
"""

import sys
import time
from collections import Counter
from signal import SIGKILL, SIGTERM

from harness import wait_until
from racked import RackedPool
from verdict import verdict

case = sys.argv[1] if sys.argv[1:] else "twice"
racks = int(sys.argv[2]) if sys.argv[2:] else 5
assert case in ("twice", "drain", "label")
pool = RackedPool(2 * racks, 0 if case == "label" else racks, "64MiB")
keys = pool.store(150)


def settle(rest_s):
    """Gives the pool a minute to mend any exposure that it knows of."""
    time.sleep(2)
    wait_until(pool.whole, "a whole pool")
    end = time.monotonic() + 60
    while pool.status()["rack_exposed"] and time.monotonic() < end:
        time.sleep(0.2)
    time.sleep(rest_s)


if case == "twice":
    pool.end(SIGTERM, *pool.members("r0"))
    time.sleep(17)
    pool.start(*pool.members("r0"))
    settle(3)
    pool.wait_for_yes("r0")
    pool.end(SIGKILL, *pool.members("r0"))
    pool.start(*pool.members("r0"))
elif case == "drain":
    for node in pool.members("r0"):
        pool.cli("drain", node)
    pool.end(SIGTERM, *pool.members("r0"))
    pool.start(*pool.members("r0"))
else:
    for i, node in enumerate(pool.port):
        pool.wait_for_yes(node)
        pool.end(SIGTERM, node)
        pool.rack[node] = f"r{i % racks}"
        pool.start(node)
        wait_until(pool.whole, "a whole pool")
settle(10)

# The rack that most often has two of an object's five pieces.
spreads = [Counter(pool.rack[node] for node in nodes) for nodes in pool.holders(keys) if len(nodes) == 5]
doubled = Counter(rack for spread in spreads for rack, pieces in spread.items() if pieces > 1)
rack = doubled.most_common(1)[0][0] if doubled else "r1"
exposed, yes = pool.status()["rack_exposed"], pool.may_restart(rack)
pool.end(SIGKILL, *pool.members(rack))
lost = len(pool.unreadable(pool.unreadable(keys)))
verdict(
    lost and (yes or not exposed),
    f"losing {rack} lost {lost} of {len(keys)}; status had {exposed} exposed, and the gate said {'yes' if yes else 'no'}",
)
