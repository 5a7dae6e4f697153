"""Demotions to one hung drive take all of a node's places for proposals, so its sound drive gets none.

The objects are small, and the hang is a frozen ext4. Passes if, while it lasts, the node still stores twice
its memory, and loses nothing. With `control`, no drive hangs.
"""

import os
import subprocess
import sys
import time

from harness import KIB, MIB
from lib import new_pool
from verdict import verdict

BATCH, DATA = 512, bytes(8 * KIB)
pool = new_pool(nodes=0, replicas=1, memory="64MiB")
image, drive = pool.dir / "image", pool.dir / "drive"
drive.mkdir()
image.touch()
os.truncate(image, 512 * MIB)
subprocess.run(f"mkfs.ext4 -q {image} && mount -o loop {image} {drive}", shell=True, check=True)
pool.add_node("n", "--ssd=600MiB", "--ssd-writes-per-day=0", f"--dir={drive}/kvtarn")
client = pool.client()
objects: list[str] = []


def fill(prefix: str, count: int, seconds: float) -> int:
    """Puts until `count` objects are stored, or the time is up. Returns how many it stored."""
    before, deadline, batch = len(objects), time.monotonic() + seconds, 0
    while len(objects) < before + count and time.monotonic() < deadline:
        keys, batch = [f"{prefix}{batch}-{i}" for i in range(BATCH)], batch + 1
        results = client.publish(keys, [DATA] * BATCH, timeout=3)
        objects.extend(key for key, result in zip(keys, results, strict=True) if result.cached)
    return len(objects) - before


fill("before", 8192, 60)
try:
    if "control" not in sys.argv:
        subprocess.run(["fsfreeze", "--freeze", drive], check=True)
    stored = fill("during", 16384, 22)  # A drive is given up after 30 s.
finally:
    subprocess.run(["fsfreeze", "--unfreeze", drive], capture_output=True)
lost = 0
for at in range(0, len(objects), BATCH):
    some = objects[at : at + BATCH]
    restored = client.restore(some, [bytearray(DATA) for _ in some], past_gaps=True, timeout=30)
    lost += len(some) - sum(restored.found)
verdict(stored < 16384 or lost, f"{stored} of 16384 objects were stored, and {lost} are lost")
