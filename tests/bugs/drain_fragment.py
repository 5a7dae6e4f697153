"""A node that holds a piece of a lost object can never be drained. The pool copies that piece away, and
discards the copy, without end.

Two nodes are lost together, which loses some objects. Later, in a pool that `status` calls healthy, another
node is drained.
Passes if the drain ends. With the argument `control`, one node is lost and not two.
"""

import sys
import time

from harness import MIB, missing, save
from lib import new_pool
from verdict import verdict

pool = new_pool(nodes=8, memory="256MiB")
client = pool.client()
objects = save(client, "k", 100, MIB)
*lost, leaver = pool.names("node")[: 2 if "control" in sys.argv else 3]
pool.kill(*lost)
for name in lost:
    pool.restart(name)
pool.wait_healthy()
kept = {key: objects[key] for key in objects.keys() - missing(client, objects)}
print(f"{len(kept)} of {len(objects)} objects are left, and status reports no problem")

drain = pool.run("drain", leaver, code=None, timeout=100)
print((drain.stdout + drain.stderr).strip().splitlines()[-1])
assert not missing(client, kept)
before = pool.total("payload_bytes_received")
time.sleep(5)
rate = (pool.total("payload_bytes_received") - before) / 5 / MIB
left = pool.node_status(leaver)["replicas"]
verdict(
    drain.returncode,
    f"the drain exited {drain.returncode} with {left} replicas left; the idle pool copies {rate:.0f} MiB/s",
)
