"""After a power cut, a repair into empty memory evicts objects that were wholly on SSD, though nobody puts.

A full SSD can be left with less than the 1/256 that it keeps free, since it evicts nothing ahead that is
larger than twice that. After an unclean start its order of eviction is that of demotion, so a small replica
may now come first. A repair counts as inflow (SsdTier::Published), so the SSD evicts that replica's object.
Passes if every object that was wholly on SSD is still there. With `control`, both nodes have as much memory,
so the cut leaves nothing to repair.
"""

import sys
import time

from harness import KIB
from lib import new_pool
from verdict import verdict

pool = new_pool(nodes=1, memory="32MiB", ssd="48MiB")


def add_other():
    pool.settings["memory"] = "32MiB" if "control" in sys.argv else "24MiB"
    return pool.add_node("other", "--ssd=256MiB")


other = add_other()
pool.wait_healthy()
client = pool.client(replicas=2)
small, large = [f"small{i}" for i in range(4)], [f"large{i}" for i in range(200)]


def on_ssd(key):
    return pool.run("explain", key, code=None).stdout.count("SSD of") == 2


def room():
    node = pool.node_status("store-a")
    free = node["ssd_bytes"] - node["ssd_used_bytes"]
    return f"{node['memory_used_bytes'] >> 20} MiB used in memory, {free >> 10} KiB free on SSD"


for key in small:
    assert client.put(key, bytes(128 * KIB)).cached
for i, key in enumerate(large):
    assert client.put(key, bytes(512 * KIB)).cached
    if i > 100:  # They are on SSD by now, and this keeps them there.
        client.lookup(small)
time.sleep(5)
saved = list(filter(on_ssd, small + large))
print("before:", room())
other.kill()
pool.kill(*pool.names())
pool.settings = {}
pool.up()
add_other()
pool.wait_healthy()
time.sleep(3)
client = pool.client()
gone = [key for key in saved if client.get(key) is None]
print("after:", room(), *(pool.run("explain", key, code=None).stdout for key in gone[:1]))
verdict(gone, f"{len(gone)} of {len(saved)} objects that were wholly on SSD are gone: {gone}")
