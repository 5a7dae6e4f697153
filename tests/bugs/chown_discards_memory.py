"""A `chown -R` that changes no owner, as in a container's entry point, makes a node delete kept memory.

An image is tied to the ctime of its files, besides its signature and checksums. So `chown -R` or `chmod -R`
between a stop and a start has it discarded as "changed or copied". `fsgroup` does what the kubelet does to a
volume of a pod with an fsGroup: the image is then ignored, and is never deleted. `control` leaves it alone.
All nodes stop with SIGTERM and start again, as for an upgrade to another protocol.
Passes if every object can be read afterwards.
"""

import subprocess
import sys
import time
from pathlib import Path

from harness import MIB, missing, run, save
from lib import TOKEN, new_pool
from verdict import verdict

VOLUME = Path("/dev/shm/volume")
VOLUME.mkdir()
pool = new_pool(nodes=0, token=TOKEN)


def start_all() -> list[subprocess.Popen[str]]:
    return [
        pool.add_node(f"n{i}", f"--memory-dir={VOLUME}/n{i}", listen=f"127.0.0.1:{7100 + i}")
        for i in range(3)
    ]


nodes = start_all()
pool.wait_healthy()
client = pool.client(timeout=5)
objects = save(client, "v", 40, MIB)
for node in nodes:
    node.terminate()
assert [node.wait() for node in nodes] == [0, 0, 0]
if "fsgroup" in sys.argv:
    subprocess.run(["chmod", "-R", "g+rwX", VOLUME], check=True)
elif "control" not in sys.argv:
    subprocess.run(["chown", "-R", "0:0", VOLUME], check=True)
start_all()
time.sleep(3)
lost = missing(client, objects)
print(*(line for line in dict(pool.logs())["n0"] if "level=warning" in line and "memory" in line), sep="\n")
print("release-memory:", run("release-memory", VOLUME / "n0", code=None).stderr.strip() or "done")
left = sum(file.stat().st_blocks * 512 for file in VOLUME.rglob("part-*"))
verdict(
    lost,
    f"{len(lost)} of {len(objects)} objects are gone; {left / MIB:.0f} MiB of images are left; "
    f"status lists {pool.status()['problems']}",
)
