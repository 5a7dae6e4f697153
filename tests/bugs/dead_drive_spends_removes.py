"""While one drive of the pool is dead, a healthy node that is away for 300 Removes loses all that it holds.

However many Removes the dead drive has missed, the shard must remember those that the node misses too.
Passes if nothing is lost. With `control`, that drive is well.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import KIB, missing, save, wait_until
from lib import new_pool
from verdict import verdict


def remove(prefix, count):
    with ThreadPoolExecutor(64) as threads:
        assert all(threads.map(client.remove, (f"{prefix}{i}" for i in range(count))))


def attached():
    return sum(node["up"] and not node["unattached_shards"] for node in pool.status()["nodes"])


pool = new_pool(nodes=3, replicas=1, meta_flag=["--shards=1"])
drive = pool.dir / "drive"
if "control" not in sys.argv:
    drive.touch()  # Its folder cannot be opened.
pool.add_node("other", "--ssd=64MiB", folder=drive)
assert bool(pool.node_status("other")["ssd_failed"]) != ("control" in sys.argv)
client = pool.client(timeout=30)
time.sleep(1)
objects = save(client, "k", 100, 16 * KIB)
remove("early", 17_000)  # Every node obeys these.
assert not missing(client, objects)

with pool.paused(pool.names("node")[0]):
    wait_until(lambda: pool.status()["objects"] < len(objects), "the node to be given up", timeout=60)
    remove("meanwhile", 300)
wait_until(lambda: attached() == 4, "the node to return")
time.sleep(2)
lost = len(missing(client, objects))
verdict(lost, f"{lost} of {len(objects)} objects were lost to 300 Removes of other keys")
