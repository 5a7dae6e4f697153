"""Readers stay with their own node's copy of a hot chunk until they time out, if that node's link is slow.

Three readers on one server want a chunk that a crowd reads, so they are sent through that server's node. That node is
held to 1 MB/s, while the readers are not, and the holders are idle and quick. The guide to fan-out says that
the readers then ask again, and are sent elsewhere.
Passes if no restore times out. With `control`, the readers name no node of their own.
"""

import collections
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import MIB, save, turn_near_copies_off
from lib import gather_crowd, new_pool
from verdict import verdict

turn_near_copies_off("its repeated reads must go through relays")

SIZE = 8 * MIB
pool = new_pool(nodes=8, memory="128MiB", node_flag=["--max-rate=100MB"])
[key] = save(pool.client(), "hot", 1, SIZE)
pool.add_node("quick", "--max-rate=100MB")
pool.add_node("slow", "--max-rate=1MB")
own = {} if "control" in sys.argv else {"local_node": "slow"}
clients = [pool.client(timeout=5, threads=1, **own) for _ in range(3)]
end = time.monotonic() + 20


def read(client):
    ends, buffer = collections.Counter(), bytearray(SIZE)
    while time.monotonic() < end:
        time.sleep(-time.monotonic() % 0.5)  # All at once.
        gather_crowd(pool, [key], ["quick"])  # It fails unless the chunk has a crowd.
        ends[client.restore([key], [buffer]).stopped_by or "whole"] += 1
    return ends


with ThreadPoolExecutor(len(clients)) as threads:
    ends = sum(threads.map(read, clients), collections.Counter())
verdict(ends["timeout"], f"the restores ended as {dict(ends)}")
