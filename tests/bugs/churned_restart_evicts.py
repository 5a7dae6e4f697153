"""Stopping the nodes in turn with SIGTERM still evicts saved objects, if the pool has ever had to evict for Puts.

Repairs may evict as much as Puts have had to (Node::overflow_bytes), and that credit never expires while a node is half full.
The pool is written through twice, brought down to 70% by Removes (`full` leaves it full), and left idle. Passes if the restart loses nothing.
With `control`, the pool is only ever filled to 70%.
"""

import signal
import sys
import tempfile
import time
from pathlib import Path

from harness import KIB, Pool, missing, save
from verdict import verdict

pool = Pool(Path(tempfile.mkdtemp()), meta=1, nodes=6, memory="64MiB")
pool.up()
client, nodes = pool.client(), pool.names("node")
objects = {}
for batch in range(8 if "control" in sys.argv else 24):
    objects |= save(client, f"key{batch}", 86, 200 * KIB)
    time.sleep(0.3)
time.sleep(3)
for key in missing(client, objects):
    del objects[key]
while len(objects) > 688 and "full" not in sys.argv:
    client.remove(key := next(iter(objects)))
    del objects[key]
time.sleep(8)
assert not missing(client, objects)
time.sleep(5)  # The leases end.
for node in nodes:
    pool.kill(node, number=signal.SIGTERM)
    time.sleep(2)
for node in nodes:
    pool.restart(node)
pool.wait_healthy()
lost = missing(client, objects)
if lost:
    print(pool.run("explain", lost[-1], code=None).stdout)
verdict(bool(lost), f"{len(lost)} of {len(objects)} objects are lost")
