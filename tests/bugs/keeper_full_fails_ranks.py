"""Ranks that are far below a client's limit of 4,096 calls have restores turned away as "overloaded".

The keeper fetches for all ranks through its own client, so that client's limit holds for the whole group. It
takes that client's refusal for the pool's, so the ranks do not read by themselves.
Eight processes start 700 restores of 64 KiB each, with a timeout of 30 s, which the link carries in 4 s.
Passes if all are whole. In `control` they do not share buffers.
"""

import collections
import multiprocessing
import sys
import time

import numpy
from harness import KIB, turn_near_copies_off
from lib import new_pool
from verdict import verdict

turn_near_copies_off("it is about the keeper that ranks run themselves")

RANKS, CALLS = 8, 700
pool = new_pool(nodes=1, memory="512MiB", node_flag=["--max-rate=100MB"])
keys = [[f"{rank}-{n}" for n in range(CALLS)] for rank in range(RANKS)]
writer = pool.client()
for some in keys:
    assert all(put.cached for put in writer.publish(some, numpy.ones((CALLS, 64 * KIB), numpy.uint8)))
go = time.monotonic() + 2


def restore(keys: list[str]) -> collections.Counter:
    client = pool.client(share_with=None if "control" in sys.argv else "server")
    time.sleep(max(0, go - time.monotonic()))
    calls = [client.start_restore([key], [bytearray(64 * KIB)]) for key in keys]
    return collections.Counter(call.result().stopped_by for call in calls)


with multiprocessing.get_context("fork").Pool(RANKS) as ranks:
    ends: collections.Counter = sum(ranks.map(restore, keys, 1), collections.Counter())
verdict(
    set(ends) != {None}, f"in {time.monotonic() - go:.1f} s of 30, the restores were stopped by {dict(ends)}"
)
