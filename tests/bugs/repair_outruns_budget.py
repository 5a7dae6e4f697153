"""At the default write budget, one node's death costs an idle pool a fifth of its objects, although the other
SSDs have room for them all.

Every object was still readable from its parity. But repair goes at the speed of the links, and its pieces
land in memory, from which only an eighth of an SSD's size may pass on to that SSD before the budget is spent.
After that, each piece that arrives has a whole object evicted. The six SSDs are 78% full. They are filled
with no budget, to save hours, and the nodes then restart with the default, so every bucket is full.
Passes if nothing is lost by the time that the work ends, or has gone on for 40 s. With the argument
`drain`, the node is drained and not killed. With `control`, there is no budget.
"""

import sys
import time
from signal import SIGKILL, SIGTERM

import racked
from harness import start, wait_until
from verdict import verdict

pool = racked.RackedPool(6, 0, "16MiB", ssd="256MiB")
keys = pool.store(1020, batch=4)
if "control" not in sys.argv:
    racked.start = lambda *flags, **options: start(
        *(f for f in flags if f != "--ssd-writes-per-day=0"), **options
    )
pool.end(SIGTERM, *pool.port)
pool.start(*pool.port)
time.sleep(1)
wait_until(pool.whole, "the nodes to be back")

if "drain" in sys.argv:
    drain = start("drain", "n0", "--timeout=20s", f"--address={racked.ADDRESS}")
else:
    pool.end(SIGKILL, "n0")
    time.sleep(15)
give_up_at = time.monotonic() + 40
while time.monotonic() < give_up_at and (
    drain.poll() is None if "drain" in sys.argv else pool.status()["under_replicated"]
):
    time.sleep(0.5)

fullest = max(node["ssd_used_bytes"] / node["ssd_bytes"] for node in pool.status()["nodes"] if node["up"])
lost = len(keys) - len(pool.listed(keys))
ending = f"the drain exited with {drain.poll()}; " if "drain" in sys.argv else ""
said = "control" in sys.argv or any("write budget" in line for line in pool.status().get("remarks", []))
verdict(
    lost or not said,
    f"{ending}{lost} of {len(keys)} objects are gone, and the fullest SSD is {fullest:.0%} full"
    + ("" if said else "; `status` says nothing of the budget"),
)
