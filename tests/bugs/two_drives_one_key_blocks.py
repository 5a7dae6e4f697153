"""On a node with two drives, one failed Remove of a key on the full one still stops every Remove of the shard.

The full drive cannot erase the key, and no Remove may wait for that.
Passes if Removes of keys that never existed are confirmed. With `control` no key on that drive is removed.
"""

import contextlib
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import MIB, missing, save
from lib import new_pool
from verdict import verdict

pool = new_pool(nodes=1, memory="16MiB", ssd="128MiB", meta_flag=["--shards=1"])
(drive := pool.dir / "drive").mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=256m", "tmpfs", drive], check=True)
pool.add_node("full", "--ssd=256MiB", "--dir", pool.dir / "second", folder=drive / "kvtarn")
client = pool.client(timeout=5)
objects = save(client, "o", 120, MIB // 4)
time.sleep(2)
with contextlib.suppress(OSError), open(drive / "another program's", "wb", buffering=0) as file:
    while True:
        file.write(bytes(4096))
if "control" not in sys.argv:
    for key in list(objects):
        del objects[key]
        if not client.remove(key):
            print("the Remove of a key on that drive failed:", key)
            break


def failures(name, count):
    with ThreadPoolExecutor(32) as threads:
        return sum(not done for done in threads.map(client.remove, (f"{name}{i}" for i in range(count))))


for at in range(0, 4_800, 160):
    if failures(f"none{at}-", 160):
        break
print("stopped after", at, pool.status()["problems"])
failed = failures("last", 30)
(drive / "another program's").unlink()
time.sleep(8)
later = failures("later", 30)
lost = len(missing(client, objects))
verdict(
    later or lost or failed,
    f"{failed} of 30 Removes failed, and {later} once there was room; {lost} objects lost",
)
