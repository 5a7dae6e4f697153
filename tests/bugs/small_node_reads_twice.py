"""On a node with little --memory, readers of one replica share a disk read over less than 48 MiB.

A chunk of 40 MiB on SSD is read twice within a second. Passes if the node reads it from its drive only once.
A pair of reads that took longer is tried again, with another chunk. With `control`, chunks have 8 MiB.
"""

import os
import subprocess
import sys
import time
from pathlib import Path

import numpy
from harness import MIB
from lib import new_pool
from verdict import verdict

SIZE, CHUNKS = (8 if "control" in sys.argv else 40) * MIB, 10
pool = new_pool(nodes=0, replicas=1, memory="128MiB")
image, drive = pool.dir / "image", pool.dir / "drive"
drive.mkdir()
image.touch()
os.truncate(image, 1024 * MIB)
subprocess.run(f"mkfs.ext4 -q {image} && mount -o loop {image} {drive}", shell=True, check=True)
pool.add_node("n", "--ssd=768MiB", "--ssd-writes-per-day=0", folder=drive)
client, chunk = pool.client(timeout=30), numpy.ones((1, SIZE), numpy.uint8)
for i in range(CHUNKS + 160 * MIB // SIZE):
    assert client.publish([f"k{i}"], chunk)[0].cached


def read_bytes() -> int:
    device = drive.stat().st_dev
    return (
        int(Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text().split()[2]) * 512
    )


for i in range(CHUNKS):
    before, began = read_bytes(), time.monotonic()
    assert all(client.restore([f"k{i}"], chunk).count == 1 for _ in range(2))
    took, read = time.monotonic() - began, read_bytes() - before
    assert read >= SIZE, "the chunk was not on SSD"
    if took < 0.9:
        verdict(read > SIZE * 1.5, f"two readers of {SIZE // MIB} MiB made the drive read {read // MIB} MiB")
    time.sleep(2)  # For its promotion to end.
raise AssertionError("no two reads came within a second")
