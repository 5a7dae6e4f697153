"""A drive that is being emptied is given up while the metadata service is away, though another node has room.

Its 22 s run on while no leader can move anything. Here the only metadata server is killed once the first
replicas have moved, and is started 11 s later. Passes if every single copy is read. With `control`, it is
not killed.
"""

import resource
import sys
import time

from harness import MIB, missing, save, wait_until
from lib import new_pool
from verdict import verdict

pool = new_pool(nodes=0, replicas=1, memory="16MiB")
node, client = pool.add_node("n", "--ssd=256MiB"), pool.client()
doomed, objects = save(client, "doomed", 1, MIB), save(client, "k", 150, MIB)
pool.add_node("heir", "--memory=256MiB", "--max-rate=5MB")
resource.prlimit(node.pid, resource.RLIMIT_FSIZE, (0, 0))
assert all(client.remove(key) for key in doomed)  # Its erasure fails each second.
wait_until(lambda: pool.node_status("heir")["replicas"], "the first replica to move", timeout=60)
if "control" not in sys.argv:
    pool.kill("meta-a")
    time.sleep(11)
    pool.up()
wait_until(lambda: pool.node_status("n")["ssd_failed"], "the drive to be given up", timeout=120)
lost = missing(client, objects)
verdict(lost, f"{len(lost)} of {len(objects)} objects are gone")
