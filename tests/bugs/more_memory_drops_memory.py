"""A node that is restarted with more --memory drops kept memory.

It then gives out memory in units twice as large, so fewer small replicas fit.
Passes if every object is read after the restart. With `control`, --memory stays as it was.
"""

import sys

import numpy
from harness import KIB, free_address
from lib import new_pool
from verdict import verdict

pool, listen = new_pool(nodes=0, replicas=1, memory="200MiB"), free_address()
node, client = pool.add_node("n", "--ssd=256MiB", listen=listen), pool.client()
batches = [[f"{batch}-{i}" for i in range(1000)] for batch in range(21)]
buffers = numpy.ones((1000, 8 * KIB), numpy.uint8)


def readable() -> int:
    return sum(sum(client.restore(keys, buffers, past_gaps=True).found) for keys in batches)


assert all(result.cached for keys in batches for result in client.publish(keys, buffers))
assert readable() == 21_000
node.terminate()
node.wait()
pool.add_node("n", "--ssd=256MiB", *([] if "control" in sys.argv else ["--memory=256MiB"]), listen=listen)
pool.wait_healthy()
lost = 21_000 - readable()
verdict(lost > 0, f"{lost} of 21000 objects were lost in a graceful restart")
