"""Reading alone still evicts saved objects, from a pool whose SSDs are mostly empty, if the write budget starts out full.

It is full after a restart, or after a quiet time. Prompts are each restored twice, and nothing is put.
Passes if nothing is lost. With `control`, the time passes without reads. With `unlimited`, there is no budget.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

import numpy
from harness import MIB, free_address
from lib import new_pool
from verdict import verdict

budget = 0 if "unlimited" in sys.argv else 3  # The default of `kvtarn node`.
pool = new_pool(nodes=0, memory="64MiB", meta_flag=["--no-fan-out"])
addresses = {f"n{i}": free_address() for i in range(3)}
nodes = {name: pool.add_node(name, "--ssd=1GiB", listen=at) for name, at in addresses.items()}
client = pool.client()
prompts = [[f"{prompt}-{i}" for i in range(16)] for prompt in range(30)]
for key in sum(prompts, []):
    assert client.put(key, bytes(MIB)).value == "stored"
time.sleep(3)
for name, node in nodes.items():
    node.terminate()
    node.wait()
    pool.add_node(name, "--ssd=1GiB", f"--ssd-writes-per-day={budget}", listen=addresses[name])
    pool.wait_healthy()
time.sleep(3)
before = pool.status()["objects"]  # A lookup would count as a use.


def restore_twice(keys):
    for _ in range(2):
        client.restore(keys, numpy.empty((len(keys), MIB), numpy.uint8))


for _ in range(8):
    with ThreadPoolExecutor(4) as threads:
        list(threads.map(restore_twice, [] if "control" in sys.argv else prompts))
    time.sleep(0.5)
time.sleep(2)
after = pool.status()["objects"]
print(pool.run("status").stdout)
verdict(after < before, f"{before - after} of {before} objects were lost with no Put")
