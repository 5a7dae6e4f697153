"""Repairs into a node that has become small evict most of the pool, while every other node has room.

A node is restarted with a small SSD. It is the only place for the lost replicas, or the only one in another
rack. Each replica that it took pushed out an earlier one, and that eviction took the whole object.
Passes if nothing is lost while nobody writes, `status` says that repairs wait, and no object stays short or
exposed under Puts, which evict on that node alone. With `racks`, it is alone in its rack, and three nodes in a
second. Then no object may stay short even while nobody writes.
"""

import itertools
import sys
import time

from harness import KIB, free_address, missing, save, wait_until
from lib import new_pool
from verdict import verdict

racks, size = [0, 1, 1, 1] if "racks" in sys.argv else [0, 1], 256 * KIB
pool = new_pool(nodes=0, memory="16MiB", meta_flag=["--shards=8"])
listen = [free_address() for _ in racks]


def start(i, ssd="1GiB", **options):
    labels = [f"--rack=r{racks[i]}"] if "racks" in sys.argv else []
    return pool.add_node(f"n{i}", f"--ssd={ssd}", *labels, listen=listen[i], **options)


nodes = [start(i) for i in range(len(racks))]
client = pool.client()
objects = save(client, "o", 240, size)
pool.wait_healthy()
nodes[0].kill()
nodes[0].wait()
start(0, ssd="16MiB", folder=pool.dir / "smaller")


def settled():
    status = pool.status()
    waits = any("wait for room" in problem for problem in status["problems"])
    lost = not status["problems"]  # They cannot all fit.
    return lost or (waits and not ("racks" in sys.argv and status["under_replicated"]))


wait_until(settled, "repairs to wait or to end", timeout=120)
print(pool.run("status", code=None).stdout)
if lost := missing(client, objects):
    verdict(True, f"{len(lost)} of {len(objects)} saved objects were lost with no Put")

for batch in itertools.count():
    for i in range(20):
        client.put(f"new-{batch}-{i}", bytes(size))
    time.sleep(0.2)
    status = pool.status()
    waiting = status["under_replicated"] + (status["rack_exposed"] or 0)
    if not waiting or batch == 150:
        verdict(waiting, f"{waiting} objects are short or exposed after {20 * (batch + 1)} Puts")
