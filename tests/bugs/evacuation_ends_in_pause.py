"""A drive that is being emptied is still given up during an outage that the node does not itself notice.

Once the first replicas have moved, etcd is paused for 26 s. With `heir`, the one node with room is paused
instead. Passes if every single copy is read. With `control`, nothing is paused.
"""

import os
import resource
import signal
import subprocess
import sys
import time

from harness import MIB, missing, save, wait_until
from lib import new_pool
from verdict import verdict

pool = new_pool(nodes=0, replicas=1, memory="16MiB")
node, client = pool.add_node("n", "--ssd=256MiB"), pool.client()
doomed, objects = save(client, "doomed", 1, MIB), save(client, "k", 150, MIB)
heir = pool.add_node("heir", "--memory=256MiB", "--max-rate=5MB")
resource.prlimit(node.pid, resource.RLIMIT_FSIZE, (0, 0))
assert all(client.remove(key) for key in doomed)  # Its erasure fails each second.
wait_until(lambda: pool.node_status("heir")["replicas"], "the first replica to move", timeout=60)
if "control" not in sys.argv:
    # The script has process ids of its own, so this finds only its own etcd.
    etcd = [int(pid) for pid in subprocess.check_output(["pgrep", "-x", "etcd"]).split()]
    for how, seconds in (signal.SIGSTOP, 26), (signal.SIGCONT, 5):
        for pid in [heir.pid] if "heir" in sys.argv else etcd:
            os.kill(pid, how)
        time.sleep(seconds)
wait_until(lambda: pool.node_status("n")["ssd_failed"], "the drive to be given up", timeout=120)
lost = missing(client, objects)
verdict(lost, f"{len(lost)} of {len(objects)} objects are gone")
