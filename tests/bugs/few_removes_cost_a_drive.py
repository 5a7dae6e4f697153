"""A drive that is out for 300 Removes of other keys loses its objects.

The shard has had 4,400 Removes before, all of which the drive has obeyed. So it misses none that is
forgotten. Its file system is read-only for one start of its node. Passes if nothing is lost.
With `control`, the 300 Removes come before the drive fails.
"""

import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import MIB, missing, save, wait_until
from lib import new_pool
from verdict import verdict

NODE = "store-a"
pool = new_pool(nodes=1, replicas=1, memory="16MiB", meta_flag=["--shards=1"])
(drive := pool.dir / "drive").mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=256m", "tmpfs", drive], check=True)
pool.kill(NODE)


def start():
    return pool.add_node(NODE, "--ssd=128MiB", listen=pool[NODE].listen, folder=drive / "kvtarn")


def restart(mode):
    node.terminate()
    node.wait()
    subprocess.run(["mount", "-o", f"remount,{mode}", drive], check=True)
    return start()


def remove(prefix, count):
    with ThreadPoolExecutor(32) as threads:
        assert all(threads.map(client.remove, (f"{prefix}{i}" for i in range(count))))


node, client = start(), pool.client(timeout=60)
objects = save(client, "o", 60, MIB)
save(client, "filler", 20, MIB)
objects = {k: v for k, v in objects.items() if "SSD of" in pool.run("explain", k, code=None).stdout}
assert objects
remove("early", 4400)
if "control" in sys.argv:
    remove("late", 300)
node = restart("ro")
wait_until(lambda: pool.node_status(NODE)["ssd_failed"], "the drive to fail")
time.sleep(1)  # The status may have that from the node, before a heartbeat has told the leader.
if "control" not in sys.argv:
    remove("late", 300)
node = restart("rw")
deadline = time.monotonic() + 30
while missing(client, objects) and time.monotonic() < deadline:
    time.sleep(0.5)
lost = len(missing(client, objects))
verdict(lost, f"{lost} of {len(objects)} objects on the SSD are lost")
