"""A drive of release 0.2.0 is full throughout its upgrade, so that it cannot note its horizons.

Its node then restarts again. With `given-up` it is killed, and stays away until it is given up. With
`rebuild` it was upgraded with an empty memory, which it now keeps, and the index is lost meanwhile.
Passes if nothing is lost.
"""

import contextlib
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import harness.program
from harness import MIB, missing, save
from releases import NEW, OLD

sys.path.append(str(NEW.tree / "tests/bugs"))
from lib import new_pool
from verdict import verdict

NODE = "store-a"
pool = new_pool(nodes=1, replicas=1, memory="16MiB", meta_flag=["--shards=1"])
(drive := pool.dir / "drive").mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=256m", "tmpfs", drive], check=True)
pool.kill(NODE)


def start(release):
    harness.program.BINARY = release.program
    try:
        return pool.add_node(NODE, "--ssd=128MiB", listen=pool[NODE].listen, folder=drive / "kvtarn")
    finally:
        harness.program.BINARY = NEW.program


def keep_full():
    with open(drive / "another program's", "wb", buffering=0) as file:
        while True:
            with contextlib.suppress(OSError):
                while True:
                    file.write(bytes(4096))
            full.set()
            time.sleep(0.001)


def lost():
    """Every lookup misses while a rebuild lasts."""
    deadline = time.monotonic() + 20
    while missing(client, objects) and time.monotonic() < deadline:
        time.sleep(0.1)
    return len(missing(client, objects))


node, client = start(OLD), pool.client(timeout=60)
objects = save(client, "o", 60, MIB)
save(client, "later", 20, MIB)  # These push them to the SSD.
for name in ("b", "c"):  # A server that hears under half its nodes gives none up.
    pool.add_node(name)
with ThreadPoolExecutor(32) as threads:
    assert all(threads.map(client.remove, (f"none{i}" for i in range(4400))))
node.kill() if "rebuild" in sys.argv else node.terminate()
node.wait()

full = threading.Event()
threading.Thread(target=keep_full, daemon=True).start()
full.wait()
node = start(NEW)
assert not lost()
time.sleep(2)  # For heartbeats, and for an attempt to note the horizons.
if "given-up" in sys.argv:
    node.kill()
    node.wait()
    time.sleep(18)
else:
    node.terminate()
    node.wait()
    pool.restart("meta-a")
node = start(NEW)
count = lost()
verdict(count, f"{count} of {len(objects)} objects on the SSD are lost")
