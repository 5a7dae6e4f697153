"""Where every node's file system is full, objects lose their spare copies, and repairs go round for minutes.

A replica that leaves such a node's memory goes alone, to be made again elsewhere. But no other node has room
either, so the object stays short, or its repair pushes out another's replica. One node's death then loses
objects that were stored, and not evicted. Passes if it loses none. With `control`, the file system has room.
"""

import contextlib
import os
import shutil
import subprocess
import sys
import time

from harness import MIB, missing, save
from lib import new_pool
from verdict import verdict

pool = new_pool(nodes=6, replicas=2, memory="64MiB", ssd="256MiB")
pool.down()
(drive := pool.dir / "drive").mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2g", "tmpfs", drive], check=True)
for node in pool.servers():
    if node.name.startswith("store"):
        shutil.move(node.dir, drive / node.name)
        node.dir.symlink_to(drive / node.name)
pool.up()
client = pool.client()
if "control" not in sys.argv:
    room = os.statvfs(drive)
    size = (room.f_blocks - room.f_bfree + 1) * room.f_frsize
    subprocess.run(["mount", "-o", f"remount,size={size}", drive], check=True)
    with contextlib.suppress(OSError), open(drive / "another program's", "wb", buffering=0) as file:
        while True:
            file.write(bytes(4096))

objects = {}
for batch in range(50):
    objects |= save(client, f"o{batch}", 10, MIB)
    time.sleep(0.1)
time.sleep(5)
for key in missing(client, objects):
    del objects[key]
before = pool.status()
pool.kill("store-a")
lost = missing(pool.client(timeout=1), objects)
evicted = [each["meta"][0]["counters"]["evictions"] for each in (before, pool.status())]
verdict(
    len(lost) > evicted[1] - evicted[0],
    f"{before['under_replicated']} of {len(objects)} objects were short after 5 s of rest; one node's death"
    f" lost {len(lost)}, while {evicted[1] - evicted[0]} were evicted",
)
