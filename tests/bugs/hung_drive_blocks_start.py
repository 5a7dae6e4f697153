"""A node with one drive that does not answer never starts, so its memory and its sound drive are lost too.

It opens each folder and reads its label on its main thread, before anything else, and with no time limit. The
30 s after which a silent drive is given up apply only later. The log stays empty. The hung drive here is a
FUSE mount whose requests nobody answers.
Passes if the node serves within 45 s. With `control`, that drive answers with errors instead.
"""

import ctypes
import os
import sys
import time

from harness import MIB, free_address, missing, save, start
from lib import new_pool
from verdict import verdict

pool, listen = new_pool(nodes=0, replicas=1, memory="32MiB"), free_address()
sound, bad = pool.dir / "sound", pool.dir / "bad"
flags = ["--ssd=128MiB", "--dir", bad / "kvtarn"]
node = pool.add_node("node", *flags, listen=listen, folder=sound)
objects = save(pool.client(), "k", 60, MIB)
node.terminate()
node.wait()

fuse = os.open("/dev/fuse", os.O_RDWR)
options = f"fd={fuse},rootmode=40000,user_id=0,group_id=0".encode()
assert ctypes.CDLL(None).mount(b"drive", bytes(bad), b"fuse", 0, options) == 0
if "control" in sys.argv:
    os.close(fuse)
with open(log := pool.dir / "second log", "w") as file:
    where = ["--name=node", "--listen", listen, "--address", pool.address, "--dir", sound]
    start("node", *where, "--memory=32MiB", *flags, stdout=file, stderr=file)
end = time.monotonic() + 45
while not (up := "SSD is open" in log.read_text()) and time.monotonic() < end:
    time.sleep(0.5)
while up and pool.node_status("node")["unattached_shards"] and time.monotonic() < end:
    time.sleep(0.5)
read = len(objects) - len(missing(pool.client(timeout=1), objects))
verdict(
    not read, f"{read} of {len(objects)} objects can be read; the node logged {len(log.read_bytes())} bytes"
)
