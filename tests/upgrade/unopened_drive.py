"""A drive of 0.2.0 does not open at its node's first start in the new release, and does at the next.

Its file system is read-only for that one start. Passes if nothing is lost, and nothing removed is back.
  control         It is writable.
  dated           The node never ran 0.2.0.
  kill            No memory is kept from that start.
  removed         Ten of its keys are removed meanwhile.
  forgotten       So they are, and the shard forgets that. The drive may then lose the rest.
  failed-earlier  The same, but all that happens while the node still runs 0.2.0.
  rebuild         The index is lost meanwhile.
"""

import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import harness.program
from harness import MIB, missing
from releases import NEW, OLD
from ssd import on_ssd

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


def remount(mode):
    subprocess.run(["mount", "-o", f"remount,{mode}", drive], check=True)


def remove_thousands(count=4400):
    with ThreadPoolExecutor(32) as threads:
        assert all(threads.map(client.remove, (f"none{i}" for i in range(count))))


def remove_ten():
    for key in list(objects)[:10]:
        assert client.remove(key)
        removed[key] = objects.pop(key)
    if "removed" not in sys.argv:
        remove_thousands(9000)  # Beside a failed drive a shard keeps 8,192.
        objects.clear()


node, client = start(new if "dated" in sys.argv else OLD.program), pool.client(timeout=60)
objects, removed = on_ssd(pool, client, "o", 60, MIB, fillers=20), {}
remove_thousands()
stop()
if "control" not in sys.argv:
    remount("ro")
if "failed-earlier" in sys.argv:
    node = start(OLD.program)
    remove_ten()
    stop()
node = start(new)
time.sleep(3)
print("after the upgrade:", pool.status()["problems"])
if "removed" in sys.argv or "forgotten" in sys.argv:
    remove_ten()
if "rebuild" in sys.argv:
    pool.restart("meta-a")
    time.sleep(3)  # For heartbeats.
node.kill() if "kill" in sys.argv else node.terminate()
node.wait()
remount("rw")
node = start(new)
assert not pool.node_status(NODE)["ssd_failed"]
deadline = time.monotonic() + 20
while missing(client, objects) and time.monotonic() < deadline:
    time.sleep(0.5)
lost, back = len(missing(client, objects)), len(removed) - len(missing(client, removed))
verdict(
    lost + back, f"{lost} of {len(objects)} objects on the SSD are lost, and {back} removed ones are back"
)
