"""While a node's drive hangs, a Clear frees none of its memory, so Puts fail or evict beside cleared space.

FREEs of replicas on the drive are not answered, and fill the windows. Those of replicas in memory wait behind
them. The hang is a frozen ext4, for less than the 30 s after which a drive is given up. Passes if, 6 s after
the Clear, 32 MiB more can be stored and nothing is lost. With `control`, the drive hangs only after that.
"""

import os
import subprocess
import sys
import time

from harness import KIB, MIB, missing, save
from lib import new_pool
from verdict import verdict

NODE = "store-a"
pool = new_pool(nodes=1, replicas=1, memory="128MiB")
image, drive = pool.dir / "image", pool.dir / "drive"
drive.mkdir()
image.touch()
os.truncate(image, 1024 * MIB)
subprocess.run(f"mkfs.ext4 -q {image} && mount -o loop {image} {drive}", shell=True, check=True)
pool.kill(NODE)
pool.add_node(NODE, "--ssd=768MiB", "--ssd-writes-per-day=0", listen=pool[NODE].listen, folder=drive)
wanted, obsolete = pool.client(namespace="wanted"), pool.client(namespace="obsolete", timeout=30)


def fill(prefix: str, batches: int) -> None:
    for batch in range(batches):
        obsolete.publish([f"{prefix}{batch}-{i}" for i in range(128)], [bytes(32 * KIB)] * 128)


def clear() -> None:
    pool.run("clear", "obsolete")
    time.sleep(6)


fill("a", 64)
objects = save(wanted, "live", 8, MIB)
fill("b", 20)
time.sleep(3)
if "control" in sys.argv:
    clear()
try:
    subprocess.run(["fsfreeze", "--freeze", drive], check=True)
    if "control" not in sys.argv:
        clear()
    results = wanted.publish([f"new{i}" for i in range(32)], [bytes(MIB)] * 32, timeout=5)
finally:
    subprocess.run(["fsfreeze", "--unfreeze", drive], capture_output=True)
time.sleep(3)
failed, lost = sum(not result.cached for result in results), len(missing(wanted, objects))
verdict(failed or lost, f"{failed} of 32 Puts failed, and {lost} of {len(objects)} live objects are lost")
