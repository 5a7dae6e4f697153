"""A node that starts with its SSD's folder unreadable has the pool's objects evicted, with no Put at all.

LockSsdFolders leaves such a folder out, so the node has no drives and SsdTier::Ailing() is false. It then
takes repairs without limit, and to make room proposes plain evictions, which take the other nodes' replicas
too. A drive that fails a moment later, at its catalogue, makes the node decline repairs and drop its own
replicas alone.
Passes if nothing is lost. With `control`, it is the catalogue that cannot be read, and not the label.
With `racks`, there are six nodes in five racks, and not two nodes. With `pulled`, nothing is unreadable,
and the node is started without --ssd, as after its drive has been taken out.
"""

import sys
import time

from harness import KIB, MIB, free_address, missing, save, wait_until
from lib import new_pool
from verdict import verdict

racks = [0, 1, 2, 3, 4, 4] if "racks" in sys.argv else [0, 1]
pool = new_pool(nodes=0, memory="16MiB", meta_flag=["--shards=8"])
listen = [free_address() for _ in racks]


def start(i, ssd="512MiB"):
    labels = [f"--rack=r{racks[i]}"] if "racks" in sys.argv else []
    return pool.add_node(f"n{i}", f"--ssd={ssd}", *labels, listen=listen[i])


nodes = [start(i) for i in range(len(racks))]
client = pool.client()
objects = save(client, "o", 400, MIB if "racks" in sys.argv else 256 * KIB)
pool.wait_healthy()
assert not missing(client, objects)

nodes[0].terminate()
nodes[0].wait()
if "pulled" in sys.argv:
    nodes[0] = start(0, ssd=0)
else:
    unreadable = pool.dir / "n0" / ("catalogue.db" if "control" in sys.argv else "pool")
    unreadable.unlink()
    unreadable.mkdir()  # Reading it fails, as on a dead drive.
    nodes[0] = start(0)
    wait_until(lambda: "SSD has failed" in (pool.dir / "n0/log").read_text(), "the SSD to fail")
time.sleep(15)
print(pool.run("status", code=None).stdout)
lost = missing(client, objects)
verdict(lost, f"{len(lost)} of {len(objects)} saved objects were lost")
