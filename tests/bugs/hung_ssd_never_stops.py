"""A node whose SSD hangs goes on from memory, as documented. But on SIGTERM it then never ends, and never
saves its memory.

It waits for the drive's threads before it writes the image. The documented cure for a failed drive is a
restart, so the supervisor's SIGKILL follows, and everything that the node still had is lost. The hang here is
a frozen ext4 on a loop device.

Passes if the objects in memory are there after the restart, the node having had 20 s to save its 32 MiB.
hung_ssd_never_stops [control] leaves the drive alone.
"""

import contextlib
import os
import subprocess
import sys
import time

from harness import MIB, missing, save
from lib import new_pool
from verdict import verdict

NODE, hangs = "store-a", not sys.argv[1:]
pool = new_pool(nodes=1, replicas=1, memory="32MiB")
image, drive = pool.dir / "image", pool.dir / "drive"
drive.mkdir()
image.touch()
os.truncate(image, 256 * MIB)
subprocess.run(f"mkfs.ext4 -q {image} && mount -o loop {image} {drive}", shell=True, check=True)
pool.kill(NODE)


def start_node():
    return pool.add_node(NODE, "--ssd=128MiB", listen=pool[NODE].listen, folder=drive)


node, client = start_node(), pool.client(timeout=3)
save(client, "old", 40, MIB)
try:
    if hangs:
        subprocess.run(["fsfreeze", "--freeze", drive], check=True)
    for i in range(150 * hangs):
        if "SSD has failed" in (pool[NODE].dir / "log").read_text():
            break
        client.put(f"filler-{i}", bytes(MIB))
        time.sleep(0.3)
    time.sleep(2)
    objects = save(pool.client(), "new", 8, MIB)
    assert not missing(client, objects)
    node.terminate()
    with contextlib.suppress(subprocess.TimeoutExpired):
        node.wait(20)
    ended = node.poll() is not None
    node.kill()
finally:
    subprocess.run(["fsfreeze", "--unfreeze", drive], capture_output=True)
node.wait()
start_node()
lost = len(missing(pool.client(), objects))
verdict(
    lost,
    f"the node had {'' if ended else 'not '}ended 20 s after SIGTERM; {lost} of {len(objects)} objects in its memory are lost",
)
