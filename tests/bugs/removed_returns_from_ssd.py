"""Removed objects come back from an SSD that had failed, with no rebuild, no rollback and no node away.

The bars must still be there when the node is restarted to try the disk again, thousands of Removes later. Here the
catalogue cannot be opened at one start.
Passes if no removed object can be read. With `control`, there are a few too few later Removes.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import KIB, free_address, missing, save, wait_until
from lib import new_pool
from verdict import verdict

SHARDS = 2
pool = new_pool(nodes=0, memory="16MiB", meta_flag=[f"--shards={SHARDS}"])
listen = {f"n{i}": free_address() for i in range(3)}


def start(name):
    return pool.add_node(name, "--ssd=256MiB", listen=listen[name])


def stop(name):
    nodes[name].terminate()
    nodes[name].wait()


nodes = {name: start(name) for name in listen}
client = pool.client()
objects = save(client, "o", 60, 64 * KIB)
save(client, "filler", 600, 64 * KIB)  # Pushes them to the SSDs.
stop("n0")
catalogue = min((pool.dir / "n0").glob("catalog*"))
aside = catalogue.rename(pool.dir / "aside")
catalogue.mkdir()
nodes["n0"] = start("n0")
wait_until(lambda: "SSD has failed" in (pool.dir / "n0/log").read_text(), "the SSD to fail")
time.sleep(5)
assert all(client.remove(key) for key in objects)
assert len(missing(client, objects)) == len(objects)
with ThreadPoolExecutor(16) as threads:
    count = SHARDS * (3800 if "control" in sys.argv else 9000)
    assert all(threads.map(client.remove, (f"none{i}" for i in range(count))))
stop("n0")
catalogue.rmdir()
aside.rename(catalogue)
nodes["n0"] = start("n0")
pool.wait_healthy()
back = len(objects) - len(missing(client, objects))
verdict(back, f"{back} of {len(objects)} removed objects can be read again")
