"""After a Clear has made room on full drives, a few small Puts evict much of what is in memory.

Crowds and Puts take turns in a full pool, under the default write budget. Another namespace, which fills the
drives, is then cleared. Nodes now want memory free for the copies' loan, though Puts have long filled it, and
the next Put is blamed. Passes if Puts of 2 MiB evict no more than 12. With `control`, there are no crowds.
"""

import sys
import time

import numpy
from harness import KIB, MIB, free_address, save, wait_until
from lib import gather_crowd, new_pool
from verdict import verdict

pool = new_pool(nodes=0, replicas=1, memory="32MiB", meta_flag=["--shards=8"])
addresses = {f"n{i}": free_address() for i in range(4)}
nodes = [pool.add_node(n, "--ssd=128MiB", "--ssd-writes-per-day=0", listen=at) for n, at in addresses.items()]
old = pool.client(namespace="old", timeout=20)
save(old, "old", 700, MIB)  # With no budget, which stands for days of use.
for node, (name, address) in zip(nodes, addresses.items(), strict=True):
    node.terminate()
    node.wait()
    pool.add_node(name, "--ssd=128MiB", "--ssd-writes-per-day=3", "--max-rate=40MB", listen=address)
wait_until(lambda: pool.status()["objects"] > 500, "the nodes' objects")
client = pool.client(timeout=20)
readers = [pool.client(local_node=name, timeout=20) for name in addresses for _ in range(2)]
chunks = numpy.ones((12, MIB), numpy.uint8)


def show(when: str) -> None:
    figures = "ssd_loan_bytes", "memory_used_bytes", "ssd_used_bytes"
    print(when, {figure: [node[figure] // MIB for node in pool.status()["nodes"]] for figure in figures})


written: list[str] = []
for crowd in range(6):
    for prompt in range(8):
        keys = [f"{crowd}-{prompt}-{i}" for i in range(len(chunks))]
        client.publish(keys, chunks)
        written += keys
    for _ in range(0 if "control" in sys.argv or crowd == 5 else 4):
        gather_crowd(pool, keys, list(addresses))
        for call in [reader.start_restore(keys, numpy.zeros_like(chunks)) for reader in readers]:
            call.result()
    time.sleep(4)  # For the copies to go.
show("full")
assert "control" in sys.argv or pool.total("ssd_loan_bytes") > 0, "no copy displaced anything"
old.clear()
time.sleep(5)
show("cleared")
held = [key for key in written if client.probe([key]).count]
time.sleep(3)
save(client, "late", 16, 128 * KIB)
time.sleep(4)
show("after the Puts")
lost = sum(not client.probe([key]).count for key in held)
verdict(lost > 12, f"Puts of 2 MiB evicted {lost} of {len(held)} objects of 1 MiB")
