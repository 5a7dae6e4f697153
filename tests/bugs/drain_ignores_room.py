"""In a full pool, a drain evicts other objects, although an empty node stands ready for all of it.

The operator adds a node and drains the one that it replaces. docs/ssd.md says that the replicas go to "a node with
room if there is one". But Placement::Choose looks for room only among the first few nodes of the object's group, and
settles for a full one. No Put is made.
Passes if at least 99.5% is kept. With `control`, the pool has 8 nodes, and so is one group.
"""

import sys
import time

from harness import wait_until
from racked import RackedPool
from verdict import verdict

nodes = 7 if "control" in sys.argv else 24
pool = RackedPool(nodes, 0, "64MiB")
keys = pool.store(80 * nodes, batch=2)
time.sleep(3)
held = pool.listed(keys)
assert 0 < len(held) < len(keys), "the pool should be full"
time.sleep(3)
pool.port["new"], pool.memory = 7200, "96MiB"  # A node counts as full at seven eighths.
pool.start("new")
wait_until(pool.whole, "the new node")
pool.cli("drain", "n0")
time.sleep(3)
wait_until(pool.whole, "a whole pool")
kept = len(pool.listed(held))
node = next(node for node in pool.status()["nodes"] if node["name"] == "new")
share = node["memory_used_bytes"] / node["memory_bytes"]
verdict(
    kept < 0.995 * len(held), f"kept {kept} of {len(held)} objects, while the new node is {share:.0%} full"
)
