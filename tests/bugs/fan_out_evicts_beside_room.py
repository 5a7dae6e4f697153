"""A crowd's readers evict objects from a pool whose SSDs are nearly empty. No Put is made meanwhile.

They share copies in their own node, which may take half of its memory. What those push out is charged to the
write budget, which is the default one and is full at first. From 90% down it refuses objects, and they are
evicted. The guides allow a fan-out copy to evict only on a full node, and the budget only for Puts.
Passes if nothing is lost. With `control`, the readers have no node of their own.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

import numpy
from harness import MIB
from lib import gather_crowd, new_pool
from verdict import verdict

pool = new_pool(nodes=6, memory="64MiB", ssd="512MiB", node_flag=["--ssd-writes-per-day=3"])
client = pool.client()
cold, hot = [f"cold-{i}" for i in range(200)], [f"hot-{i}" for i in range(40)]
for keys, writer in (cold, client), (hot, pool.client(replicas=1)):  # A chunk on one node is easily swamped.
    assert all(result.cached for result in writer.publish(keys, numpy.ones((len(keys), MIB), numpy.uint8)))
time.sleep(2)
assert client.probe(cold).count == len(cold)

own = {} if "control" in sys.argv else {"local_node": pool.names("node")[0]}
readers = [pool.client(**own) for _ in range(2)]
with ThreadPoolExecutor(len(readers)) as threads:
    for _ in range(3):
        gather_crowd(pool, hot, list(own.values()))
        list(
            threads.map(
                lambda reader: reader.restore(hot, numpy.empty((len(hot), MIB), numpy.uint8)), readers
            )
        )
time.sleep(2)
assert not own or pool.total("ssd_used_bytes") > 0, "no copy displaced anything"
lost = sum(not client.probe([key]).count for key in cold)
fullest = max(node["ssd_used_bytes"] / node["ssd_bytes"] for node in pool.status()["nodes"])
verdict(
    lost, f"{lost} of {len(cold)} chunks of another prompt are gone; the fullest SSD is {fullest:.0%} full"
)
