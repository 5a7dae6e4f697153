"""Damage on one node's SSD evicts whole objects, sound copies and all, although every SSD has room.

A promoted replica keeps its spare on SSD. From when the node finds that spare damaged until it is told to
free it, Evictor::Send proposes the sound replica in memory neither as a spare nor for demotion, since it has
a counterpart. The leader has unlisted the spare by then, and takes that for an eviction of the object.
Passes if nothing is lost. With `control`, no byte is damaged.
"""

import itertools
import os
import sys
import time

import numpy
from harness import KIB, MIB
from lib import new_pool
from verdict import verdict

pool = new_pool(nodes=3, memory="8MiB", ssd="2GiB", meta_flag=["--shards=8"])
client = pool.client()
numbers = itertools.count()
fillers = numpy.ones((8, 256 * KIB), numpy.uint8)
data = numpy.ones((1500, 4 * KIB), numpy.uint8)


def fill(times):
    """One caller, which is only ever slowed by the disk."""
    keys = []
    for _ in range(times):
        keys += [f"filler{next(numbers)}" for _ in fillers]
        client.publish(keys[-len(fillers) :], fillers)
    return keys


for turn in range(3):
    keys = [f"o{turn}-{i}" for i in range(len(data))]
    assert all(result.value == "stored" for result in client.publish(keys, data))
    on_ssd = fill(12)[:8]
    for _ in range(6):  # Promotes them.
        assert client.restore(keys, data).count == len(keys)
        time.sleep(0.1)
    time.sleep(2)
    if "control" not in sys.argv:  # Always the same node, whose copies all have a twin elsewhere.
        used = pool.node_status("store-a")["ssd_used_bytes"]
        with open(pool["store-a"].dir / "segment-0000", "r+b") as segment:
            for _ in range(0, used + 16 * MIB, MIB):
                segment.write(os.urandom(MIB))
    reads = [client.start_get(key) for key in on_ssd]  # One finds damage, and the node then checks it all.
    fill(12)
    pool.wait_healthy()
    found = client.restore(keys, data, past_gaps=True).found
    if lost := [key for key, there in zip(keys, found, strict=True) if not there]:
        print(pool.run("explain", lost[0], code=None).stdout, pool.run("status").stdout.splitlines()[0])
        break
    assert client.clear()
    time.sleep(1)
assert pool.total("ssd_demotions_skipped") == 0
verdict(lost, f"{len(lost)} of {len(keys)} saved objects were lost, in turn {turn}")
