"""A graceful restart drops small objects for lack of room in a --memory-dir twice the size of the memory.

Each replica is reckoned to need 8 KiB more than its bytes, though the image lays them out as the memory does,
and so needs little more than --memory. The start-up warning, which compares with --memory, is not given.
Passes if every object is read after the restart. With `control`, the folder is eight times the size of the
memory.
"""

import re
import subprocess
import sys

from harness import free_address, missing, save
from lib import new_pool
from verdict import verdict

pool, listen = new_pool(nodes=0, replicas=1, memory="64MiB"), free_address()
(shm := pool.dir / "shm").mkdir()
size = "size=512m" if "control" in sys.argv else "size=128m"
subprocess.run(["mount", "-t", "tmpfs", "-o", size, "tmpfs", shm], check=True)
node, client = pool.add_node("node", "--memory-dir", shm / "node", listen=listen), pool.client()
objects = save(client, "k", 14_000, 4096)
node.terminate()
node.wait()
pool.add_node("node", "--memory-dir", shm / "node", listen=listen)
lost = missing(client, objects)
image = int(re.findall(r"memory is kept.* bytes=(\d+)", (pool.dir / "node" / "log").read_text())[0])
verdict(
    lost, f"{len(lost)} of {len(objects)} objects are gone; the image took {image >> 20} MiB, with {size}"
)
