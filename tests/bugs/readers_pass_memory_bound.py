"""Readers of a node's drives make it take more than 3% and 128 MiB beyond its --memory.

A buffer stays lent until its reader's receipt, and nothing bounds how many are. Passes if the node stays
within the bound beside 64 readers, which are paused now and then, and another is served while they are.
The first argument is the number of drives. With `crowd` there are 256 readers, and with `control` two.
"""

import multiprocessing
import os
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import numpy
from harness import MIB, peak_memory
from lib import new_pool
from verdict import verdict

MEMORY, DRIVES, PROMPTS = 64 * MIB, int(sys.argv[1]), 32
READERS = 2 if "control" in sys.argv else 256 if "crowd" in sys.argv else 64
pool = new_pool(nodes=0, replicas=1, memory=MEMORY)
more = [f"--dir={pool.dir}/drive-{i}" for i in range(DRIVES - 1)]
node = pool.add_node("node", "--ssd=1000MiB", "--ssd-writes-per-day=0", *more)
prompts = [[f"{p}-{i}" for i in range(4)] for p in range(PROMPTS)]
writer, state = pool.client(timeout=30), numpy.ones((4, 4 * MIB), numpy.uint8)
for keys in prompts:
    assert all(result.cached for result in writer.publish(keys, state))


def read(first: int) -> None:
    client = pool.client(threads=1)
    for turn in range(first, sys.maxsize):
        client.restore(prompts[turn % PROMPTS], state)


def read_in_threads() -> None:
    with ThreadPoolExecutor(READERS) as threads:
        list(threads.map(read, range(READERS)))


readers = multiprocessing.get_context("fork").Process(target=read_in_threads)
readers.start()
assert readers.pid
for _ in range(12):
    for how, seconds in (signal.SIGCONT, 0.8), (signal.SIGSTOP, 0.2):
        os.kill(readers.pid, how)
        time.sleep(seconds)
assert readers.is_alive()
sent = pool.total("payload_bytes_sent")
assert sent > READERS * 4 * MIB
assert all(writer.get(keys[0]) == state[0].tobytes() for keys in prompts), "paused readers held up another"
readers.kill()
beyond, bound = peak_memory(node.pid) - MEMORY, MEMORY * 3 // 100 + 128 * MIB
verdict(
    beyond > bound,
    f"it sent {sent // MIB} MiB, and took {beyond // MIB} MiB beyond its --memory; "
    f"the bound is {bound // MIB} MiB",
)
