"""A node whose file system is full loses its whole SSD at the first start after an upgrade.

A folder of release 0.2.0 has no file `node`. The node writes one before it opens anything, and takes the lack
of space for a failed drive. docs/ssd.md says of a full disk that reads go on.

Passes if no object is lost. With `control` the folder has its file already. With `crash` the node is killed.
"""

import contextlib
import subprocess
import sys

from harness import MIB, missing, save
from lib import new_pool
from verdict import verdict

NODE = "store-a"
pool = new_pool(nodes=1, replicas=1, memory="16MiB")
(drive := pool.dir / "drive").mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=256m", "tmpfs", drive], check=True)
pool.kill(NODE)


def start():
    return pool.add_node(NODE, "--ssd=128MiB", listen=pool[NODE].listen, folder=drive / "kvtarn")


node, client = start(), pool.client()
objects = save(client, "o", 60, MIB)
save(client, "later", 20, MIB)  # These push them to the SSD.
node.kill() if "crash" in sys.argv else node.terminate()
node.wait()
if "control" not in sys.argv:
    (drive / "kvtarn/node").unlink(missing_ok=True)
with contextlib.suppress(OSError), open(drive / "another program's", "wb", buffering=0) as file:
    while True:
        file.write(bytes(MIB))
start()
print(*(line for line in (pool[NODE].dir / "log").read_text().splitlines() if "SSD" in line), sep="\n")
lost = len(missing(client, objects))
verdict(lost, f"{lost} of {len(objects)} objects on the SSD are lost")
