"""A large prefetch that follows one small Put evicts saved objects, though the SSD is mostly empty.

While a Put is recent, promotions have no limit. They spend the write budget, which is the default one and is
full at first, and the Put is blamed for what it then refuses. Passes if nothing is lost. With `reads`, the
objects are read instead. With `trickle`, small Puts go on meanwhile, which come to a tenth of what the budget
admits without question. With `control`, there is no Put.
"""

import sys
import time

from harness import KIB, MIB, free_address, missing, save, wait_until
from lib import new_pool
from verdict import verdict

pool = new_pool(nodes=0, replicas=1, memory="256MiB", meta_flag=["--shards=8", "--no-fan-out"])
address = free_address()
node = pool.add_node("n", "--ssd=2GiB", "--ssd-writes-per-day=0", listen=address)
client = pool.client()
objects = save(client, "o", 600, MIB)
node.terminate()
node.wait()
pool.add_node("n", "--ssd=2GiB", "--ssd-writes-per-day=3", listen=address)
wait_until(lambda: pool.status()["objects"] == len(objects), "the node's objects")
time.sleep(2)

cold = dict(list(objects.items())[:200])
if "reads" in sys.argv:
    missing(client, cold)  # It is the second read that promotes.
if "control" not in sys.argv:
    objects |= save(client, "late", 1, 128 * KIB if "trickle" in sys.argv else MIB)
time.sleep(0.2)
if "reads" in sys.argv:
    missing(client, cold)
else:
    client.prefetch(list(cold))
for step in range(10):
    if "trickle" in sys.argv:
        objects |= save(client, f"later{step}", 1, 128 * KIB)
    time.sleep(0.4)
lost = sum(not client.probe([key]).count for key in objects)
promoted = sum(client.probe([key]).in_memory for key in cold)
verdict(lost, f"{lost} of {len(objects)} objects were evicted, and {promoted} promoted")
