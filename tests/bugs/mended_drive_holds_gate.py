"""After a spell of write errors, the gate refuses a node's restart for good, though its drive is mended.

The pool has as many nodes as an object has replicas, so the drive cannot be emptied, nor the node drained.
Passes if the gate allows the restart. With `control`, no write fails.
"""

import resource
import sys
import time

from harness import MIB, missing, save
from lib import new_pool
from verdict import verdict

pool = new_pool(nodes=0, replicas=2, memory="16MiB")
node, _ = (pool.add_node(name, "--ssd=256MiB") for name in ("n", "other"))
client = pool.client()
doomed, objects = save(client, "doomed", 1, MIB), save(client, "k", 40, MIB)
pool.run("status", "--may-restart=n", "--wait=60s")
limits = resource.prlimit(node.pid, resource.RLIMIT_FSIZE)
if "control" not in sys.argv:
    resource.prlimit(node.pid, resource.RLIMIT_FSIZE, (0, limits[1]))
assert all(client.remove(key) for key in doomed)  # Its erasure fails each second.
if "control" not in sys.argv:
    time.sleep(20)  # Past the eighth error, after which the node no longer tries to write.
resource.prlimit(node.pid, resource.RLIMIT_FSIZE, limits)

gate = pool.run("status", "--may-restart=n", "--wait=45s", code=None)
if gate.returncode:
    print(pool.status()["problems"])
    drain = pool.run("drain", "n", code=None)
    print("drain:", drain.returncode, drain.stdout, drain.stderr)
verdict(gate.returncode, f"the gate says: {gate.stdout.strip()}; {len(missing(client, objects))} keys miss")
