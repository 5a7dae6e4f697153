"""A node that was given up comes back intact after many Removes of other keys, and its objects are freed.

A shard remembers 16,384 Removes while a node is gone. Of an object from before one that is forgotten, it
cannot tell whether it was removed, and so frees it. The objects here have one copy each, and so no repair.
Passes if every object can be read once the node is back. With `control`, there are only 1,000 Removes.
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
away = pool.names("node")[0]
pool.pause(away)
time.sleep(16)
with ThreadPoolExecutor(32) as threads:
    confirmed = sum(map(bool, threads.map(client.remove, (f"none{i}" for i in range(REMOVES)))))
assert confirmed > 0.9 * REMOVES, confirmed
pool.resume(away)


def is_back():
    return sum(node["up"] and not node["unattached_shards"] for node in pool.status()["nodes"]) == 3


wait_until(is_back, "the node to return")
lost = len(missing(client, objects))
verdict(lost, f"{lost} of {len(objects)} objects were lost to {confirmed} Removes of other keys")
