"""One node whose file system is full has most new objects evicted from a pool whose SSDs are nearly empty.

A full drive does not count as ailing (DiskHealth::ailing). So what leaves that node's memory is a plain
eviction, which takes the object's four other pieces too, and the node is given as many Puts as before. With
a drive that has failed, the piece goes alone and is made again elsewhere.
Passes if nothing that was stored is lost. With `control`, the file system has room.
"""

import contextlib
import subprocess
import sys
import time

from harness import MIB, missing, save
from lib import new_pool
from verdict import verdict

pool = new_pool(nodes=7, memory="16MiB", ssd="512MiB")
(drive := pool.dir / "drive").mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=640m", "tmpfs", drive], check=True)
pool.add_node("full", "--ssd=512MiB", folder=drive / "kvtarn")
client = pool.client()
if "control" not in sys.argv:
    with contextlib.suppress(OSError), open(drive / "another program's", "wb", buffering=0) as file:
        while True:
            file.write(bytes(MIB))

objects = {}
for batch in range(40):
    objects |= save(client, f"o{batch}", 10, MIB)
    time.sleep(0.2)
time.sleep(3)
status = pool.status()
print(status["problems"])
fullest = max(node["ssd_used_bytes"] / node["ssd_bytes"] for node in status["nodes"])
lost = missing(client, objects)
verdict(lost, f"{len(lost)} of {len(objects)} objects are gone, and the fullest SSD is {fullest:.0%} full")
