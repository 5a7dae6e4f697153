"""Restarting all the nodes with SIGTERM, two seconds apart, evicts saved objects from a pool that is 70% full.

The nodes that are up get copies of all that the stopped ones hold, fill up, and evict. Nobody writes meanwhile.
Passes if nothing is lost. The nodes stop together and start in turn; with `stop`, it is the other way round.
With `control`, they stop together and start together.
"""

import signal
import sys
import tempfile
import time
from pathlib import Path

from harness import KIB, Pool, missing, save
from verdict import verdict

pool = Pool(Path(tempfile.mkdtemp()), meta=3, nodes=6, memory="64MiB")
pool.up()
client, nodes = pool.client(), pool.names("node")
objects = save(client, "key", 688, 200 * KIB)
assert not missing(client, objects)
time.sleep(5)  # The leases end.
if "stop" in sys.argv:
    for node in nodes:
        pool.kill(node, number=signal.SIGTERM)
        time.sleep(2)
else:
    pool.kill(*nodes, number=signal.SIGTERM)
    time.sleep(2)
for node in nodes:
    pool.restart(node)
    time.sleep(0 if sys.argv[1:] else 2)
pool.wait_healthy()
lost = missing(client, objects)
if lost:
    print(pool.run("explain", lost[-1], code=None).stdout)
verdict(bool(lost), f"{len(lost)} of {len(objects)} objects are lost")
