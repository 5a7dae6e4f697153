"""A node that was given up comes back intact after many Removes of other keys, and its objects are freed.

A shard that forgets Removes cannot tell whether an older object was removed, and must free it or risk bringing it
back. The objects here have one copy each, and so no repair. Half are removed while the node is away, before the
other keys, and then the shard is rebuilt.
Passes if just the others can be read once the node is back. With `control`, there are only 1,000 Removes.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import KIB, missing, save, wait_until
from lib import new_pool
from verdict import verdict

REMOVES = 1000 if "control" in sys.argv else 20_000
pool = new_pool(nodes=3, replicas=1, meta_flag=["--shards=1"])
client = pool.client(timeout=30)
objects = save(client, "k", 60, 16 * KIB)
removed = save(client, "removed", 60, 16 * KIB)
away = pool.names("node")[0]
pool.pause(away)
time.sleep(16)
assert all(client.remove(key) for key in removed)
with ThreadPoolExecutor(32) as threads:
    confirmed = sum(map(bool, threads.map(client.remove, (f"none{i}" for i in range(REMOVES)))))
assert confirmed == REMOVES, confirmed
pool.kill(*pool.names("meta"))
for name in pool.names("meta"):
    pool.restart(name)
pool.resume(away)


def is_back() -> bool:
    return sum(node["up"] and not node["unattached_shards"] for node in pool.status()["nodes"]) == 3


wait_until(is_back, "the node to return")
pool.wait_healthy()  # A node counts as attached from before the rebuild, until it is asked for a new inventory.
lost = len(missing(client, objects))
back = len(removed) - len(missing(client, removed))
verdict(
    lost or back,
    f"{lost} of {len(objects)} objects were lost to {confirmed} Removes of other keys, and {back} came back",
)
