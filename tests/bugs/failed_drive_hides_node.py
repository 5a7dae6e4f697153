"""When one drive fails, all of its node's other replicas are hidden until the node has listed them again.

A reader keeps restoring single copies from the node's memory while its drive's reads begin to fail. Passes if
every such restore is whole. With `control`, the drive stays sound.
"""

import os
import resource
import sys
import time

import numpy
from harness import MIB, missing, repeatedly, save, wait_until
from lib import new_pool
from verdict import verdict

pool = new_pool(nodes=0, replicas=1, memory="256MiB")
node, client = pool.add_node("n", "--ssd=512MiB", folder=pool.dir / "drive"), pool.client(timeout=30)
on_ssd = save(client, "old", 100, MIB)
for batch in range(50):
    keys = [f"{batch}-{i}" for i in range(500)]
    assert all(result.cached for result in client.publish(keys, numpy.ones((500, 8192), numpy.uint8)))
keys, into = keys[:8], numpy.zeros((8, 8192), numpy.uint8)
failed_at: list[float] = []


def read() -> None:
    if client.restore(keys, into).count < len(keys):
        failed_at.append(time.monotonic())


def has_failed() -> bool:
    missing(client, on_ssd)
    return bool(pool.node_status("n")["ssd_failed"])


with repeatedly(read):
    if "control" not in sys.argv:
        resource.prlimit(node.pid, resource.RLIMIT_FSIZE, (MIB, MIB))
        os.truncate(pool.dir / "drive/segment-0000", 0)
        wait_until(has_failed, "the drive to be given up", timeout=60)
    time.sleep(3)
wait_until(lambda: client.restore(keys, into).count == len(keys), "the node to serve again")
span = failed_at[-1] - failed_at[0] if failed_at else 0
verdict(failed_at, f"{len(failed_at)} restores from memory failed, within {span:.3f} s")
