"""The gate lets a node restart though its own probe has just found that node's drive read-only.

The drive cannot be opened again, so its single copies are gone, though they could be read until then and a
drain would have moved them. Passes if the gate says no, or if every object is read after the restart.
With `label`, the folder's file `pool` is deleted instead, and with `moved` the folder is renamed. With
`control`, nothing is done to the drive. With `age`, it passes if the label is not dated decades ago.
"""

import subprocess
import sys
import time

from harness import MIB, free_address, missing, save, wait_until
from lib import new_pool
from verdict import verdict


def sh(command: str) -> None:
    subprocess.run(command, shell=True, check=True)


pool, listen = new_pool(nodes=0, replicas=1, memory="16MiB"), free_address()
image, drive = pool.dir / "image", pool.dir / "drive"
drive.mkdir()
sh(f"truncate -s 200M {image} && mkfs.ext4 -q {image} && mount -o loop,errors=remount-ro {image} {drive}")
folder = drive / "kvtarn"
node, client = pool.add_node("n", "--ssd=128MiB", listen=listen, folder=folder), pool.client()
objects = save(client, "k", 60, MIB)
pool.add_node("heir", "--memory=128MiB")
pool.wait_healthy()

if "age" in sys.argv:
    label_age_s = time.time() - (folder / "pool").stat().st_mtime
    verdict(label_age_s > 86400, f"a clean-up would take the new label to be {label_age_s:.0f} s old")
if "label" in sys.argv:
    (folder / "pool").unlink()
elif "moved" in sys.argv:
    folder.rename(drive / "old")
elif "control" not in sys.argv:
    sh(f"mount -o remount,abort {drive}")  # What ext4 does after an error.
assert not missing(client, objects)

answer = pool.run("status", "--may-restart=n", "--wait=5s", code=None)
print(answer.stdout.strip(), "Problems:", pool.status()["problems"])
if answer.returncode == 0:
    node.terminate()
    assert node.wait() == 0
    pool.add_node("n", "--ssd=128MiB", listen=listen, folder=folder)
elif "moved" in sys.argv:  # Once that is mended, the gate must say yes again.
    wait_until(lambda: "or moved" in str(pool.status()["problems"]), "status to name the node")
    (drive / "old").rename(folder)
    pool.run("status", "--may-restart=n", "--wait=60s")
lost = missing(client, objects)
verdict(lost, f"{len(lost)} of {len(objects)} objects are gone")
