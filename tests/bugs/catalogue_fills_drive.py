"""A node's own catalogue fills its file system, and not even a Clear then gives the drive back.

The segments leave 16 MiB and 2% for the catalogue, but the row of a small object takes 4% of its 4 KiB, and
that of a small run far more. Once the file system is full no row can be erased, so nothing ever leaves the
drive, or enters it. Nobody else writes to that file system.
Passes if a Clear empties the node, and its SSD then keeps new objects. With `control`, --ssd is half of the
drive.
"""

import subprocess
import sys
import time

import kvtarn
import numpy
from harness import MIB, missing, save
from lib import new_pool
from verdict import verdict

pool = new_pool(nodes=0, replicas=1, memory="32MiB", meta_flag=["--shards=8"])
(drive := pool.dir / "drive").mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "tmpfs", drive], check=True)
pool.add_node("node", "--ssd=100MiB" if "control" in sys.argv else "--ssd=180MiB", folder=drive / "kvtarn")
client = pool.client()
for prompt in range(900):
    keys = kvtarn.group_keys(kvtarn.chunk_keys(range(1024), 1, salt=b"%d" % prompt))
    client.publish(keys, numpy.ones((len(keys), 200), numpy.uint8))
assert client.clear()
time.sleep(10)
left = pool.node_status("node")["replicas"]
objects = save(client, "new", 80, MIB)
lost = missing(client, objects)
print(pool.status()["problems"])
verdict(
    left or lost,
    f"{left} replicas outlived the Clear, and {len(lost)} of {len(objects)} new objects are gone",
)
