"""Reading alone evicts saved objects once the SSD's write budget is spent, though the SSD is nearly empty.

Promotions are limited only by room (SsdTier::RoomForPromotions), not by the budget. Each one pushes a replica
out of memory, whose demotion is not admitted, so its whole object is evicted. Nothing new has come in.
Passes if reading loses nothing. With `control`, the same time passes without reads. With `unlimited`, there
is no budget.
"""

import sys
import time

from harness import MIB, missing, save
from lib import new_pool
from verdict import verdict

budget = 0 if "unlimited" in sys.argv else 3  # The default of `kvtarn node`.
pool = new_pool(nodes=0, memory="32MiB", meta_flag=["--shards=8", "--no-fan-out"])
for i in range(3):
    pool.add_node(f"n{i}", "--ssd=1GiB", f"--ssd-writes-per-day={budget}")
client = pool.client()
objects = save(client, "o", 250, MIB)
time.sleep(5)  # The Puts' own evictions go on for a second.
before = pool.status()["objects"]  # A lookup would count as a use.
hot = dict(list(objects.items())[:50])
for _ in range(10):
    if "control" not in sys.argv:
        missing(client, hot)
    time.sleep(1)
after = pool.status()["objects"]
print(pool.run("status").stdout)
verdict(after < before, f"{before - after} of {before} objects were lost with no Put")
