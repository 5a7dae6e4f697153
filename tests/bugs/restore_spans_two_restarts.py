"""A restore that lasts across two steps of a roll fails as "unavailable", though one holder at most is ever away.

A chunk gives a replica up after three broken or refused connections, for the rest of the call: no later lookup clears
`Source::failures`, even when it lists the replica again. The node is back within a second, the gate says yes for the next,
and when that one stops, the chunk has no source left. On busy links both holders count as late, so each is tried in turn and
a stopped one soon has its three failures. Each restart here is a SIGTERM after a yes, as in `kvtarn roll`.
Passes if every restore is whole: each has 60 s, and needs about 10. With `pieces`, there are six nodes and the default protection.
With `control`, the same restarts are made, but the next one waits for the restores that saw the last.
"""

import collections
import random
import sys
import threading
import time
from signal import SIGTERM

import kvtarn
import numpy
import racked
from harness import payload, start, turn_near_copies_off, wait_until
from verdict import verdict

turn_near_copies_off("its reads must depend on the nodes that hold the pieces")

PIECES = "pieces" in sys.argv
SIZE, KEYS = 16_000_000 if PIECES else 8_000_000, [f"k{i}" for i in range(20)]
limit = []
racked.start = lambda *words, **options: start(*words, *limit * (words[0] == "node"), **options)
pool = racked.RackedPool(6 if PIECES else 3, 0, "160MiB")
for key in KEYS:
    assert pool.client.put(key, payload(key, SIZE), timeout=30).value == "stored"
limit.append("--max-rate=5MB")  # Only now, so that the Puts are quick.
pool.end(SIGTERM, *pool.port)
pool.start(*pool.port)
wait_until(pool.whole, "the pool")
ends, began = collections.Counter(), {}


def read(seed):
    client, choose = kvtarn.Client(racked.ADDRESS, timeout=60, threads=1), random.Random(seed)
    buffers = numpy.zeros((2, SIZE), numpy.uint8)
    while True:
        began[seed] = time.monotonic()
        stopped_by = client.restore(choose.sample(KEYS, 2), buffers).stopped_by
        ends[stopped_by or "whole"] += 1
        if stopped_by:
            print(f"{stopped_by} after {time.monotonic() - began[seed]:.1f} s")


for seed in range(12):
    threading.Thread(target=read, args=(seed,), daemon=True).start()
time.sleep(3)
restarts = 0
while restarts < 6 and len(ends) < 2:
    node = f"n{restarts % len(pool.port)}"
    pool.wait_for_yes(node)
    pool.end(SIGTERM, node)
    time.sleep(1)  # As RestartSec, or the loading of its memory.
    pool.start(node)
    wait_until(pool.whole, "the node")
    restarts, back = restarts + 1, time.monotonic()
    if "control" in sys.argv:
        wait_until(lambda back=back: min(began.values()) > back, "the restores")
verdict(
    set(ends) != {"whole"}, f"in {restarts} restarts, each after a yes, the restores ended as {dict(ends)}"
)
