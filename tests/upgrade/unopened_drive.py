"""A drive of 0.2.0 that does not open at its node's first start in the new release loses all at the next.

No Remove is missed. The drive's file system is read-only for that one start.
Passes if nothing is lost. With `control` it is writable. With `dated` the node never ran 0.2.0.
With `kill` no memory is kept from that start.
"""

import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import harness.program
from harness import MIB, missing, save
from releases import NEW, OLD

sys.path.append(str(NEW.tree / "tests/bugs"))
from lib import new_pool
from verdict import verdict

NODE, new = "store-a", NEW.program
pool = new_pool(nodes=1, replicas=1, memory="16MiB", meta_flag=["--shards=1"])
(drive := pool.dir / "drive").mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=256m", "tmpfs", drive], check=True)
pool.kill(NODE)


def start(program):
    harness.program.BINARY = program
    try:
        return pool.add_node(NODE, "--ssd=128MiB", listen=pool[NODE].listen, folder=drive / "kvtarn")
    finally:
        harness.program.BINARY = new


def stop():
    node.terminate()
    node.wait()


node, client = start(new if "dated" in sys.argv else OLD.program), pool.client(timeout=60)
objects = save(client, "o", 60, MIB)
save(client, "later", 20, MIB)  # These push them to the SSD.
with ThreadPoolExecutor(32) as threads:
    assert all(threads.map(client.remove, (f"none{i}" for i in range(4400))))
stop()
if "control" not in sys.argv:
    subprocess.run(["mount", "-o", "remount,ro", drive], check=True)
node = start(new)
time.sleep(3)
print("after the upgrade:", pool.status()["problems"])
node.kill() if "kill" in sys.argv else node.terminate()
node.wait()
subprocess.run(["mount", "-o", "remount,rw", drive], check=True)
node = start(new)
deadline = time.monotonic() + 20
while missing(client, objects) and time.monotonic() < deadline:
    time.sleep(0.5)
lost = len(missing(client, objects))
verdict(lost, f"{lost} of {len(objects)} objects on the SSD are lost")
