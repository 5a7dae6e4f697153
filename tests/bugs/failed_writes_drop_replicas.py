"""A drive whose writes fail is given up with all its replicas, though they can be read and others have room.

Passes if every single copy is read after the drive has been given up. With `control`, no write fails.
"""

import resource
import sys

from harness import MIB, missing, save, wait_until
from lib import new_pool
from verdict import verdict

pool = new_pool(nodes=0, replicas=1, memory="16MiB")
node, client = pool.add_node("n", "--ssd=256MiB"), pool.client()
doomed, objects = save(client, "doomed", 1, MIB), save(client, "k", 80, MIB)
pool.add_node("heir", "--memory=256MiB")
if "control" not in sys.argv:
    resource.prlimit(node.pid, resource.RLIMIT_FSIZE, (0, 0))
    assert all(client.remove(key) for key in doomed)  # Its erasure fails each second.
    wait_until(lambda: pool.node_status("n")["ssd_failed"], "the drive to be given up", timeout=120)
lost = missing(client, objects)
verdict(lost, f"{len(lost)} of {len(objects)} objects are gone")
