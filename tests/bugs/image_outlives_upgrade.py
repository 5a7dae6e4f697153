"""Once a new release is installed, a node that stops never gives its memory back, unless another node follows
it.

It starts `kvtarn release-memory` by the path in /proc/self/exe, which then ends in " (deleted)". The exec
fails unseen, and nothing is logged. So after an upgrade whose node cannot start, or the package's removal,
the image stays in /dev/shm until a reboot: 96 GB of users' state.
Passes if the image is gone soon after `--keep-memory`. With the argument `control`, the program is not
replaced.
"""

import shutil
import subprocess
import sys
import time
from pathlib import Path

from harness import BINARY, MIB, save, wait_until
from lib import new_pool
from verdict import verdict

pool = new_pool(nodes=1)
program, image = pool.dir / "kvtarn", pool.dir / "image"
shutil.copy(BINARY, program)
flags = [
    "--name=old",
    "--listen=127.0.0.1:7101",
    f"--address={pool.address}",
    "--memory=64MiB",
    "--keep-memory=2s",
    f"--memory-dir={image}",
]
node = subprocess.Popen([program, "node", *flags], stderr=subprocess.DEVNULL)
wait_until(
    lambda: sum(n["up"] and not n["unattached_shards"] for n in pool.status()["nodes"]) == 2,
    "the node to join",
)
save(pool.client(), "k", 40, MIB)

if "control" not in sys.argv:
    Path(shutil.copy(BINARY, pool.dir / "new")).rename(program)  # As dpkg does.
node.terminate()
assert node.wait() == 0
time.sleep(10)
left = sum(file.stat().st_blocks * 512 for file in image.glob("*"))
verdict(left, f"10 s after a stop with --keep-memory=2s, {left >> 20} MiB are still in the image")
