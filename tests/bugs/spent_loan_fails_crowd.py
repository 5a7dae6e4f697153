"""Once fan-out copies have spent their loan from the write budget, crowds are slow for hours.

Crowds take turns with Puts that fill the memory again, under the default budget and on capped links. Copies
are then left only the free memory, so a server fetches a prompt again for each of its readers who come a
moment later. Passes if it never fetches one twice. With `control`, there is no budget.
"""

import sys
import time

import numpy
from harness import MIB
from lib import gather_crowd, new_pool
from verdict import verdict

budget = 0 if "control" in sys.argv else 3
flags = [f"--ssd-writes-per-day={budget}", "--max-rate=40MB"]
pool = new_pool(nodes=4, replicas=1, memory="32MiB", ssd="512MiB", node_flag=flags)
client = pool.client()
readers = [pool.client(local_node=name, timeout=20) for name in pool.names("node") for _ in range(2)]
chunks = numpy.ones((12, MIB), numpy.uint8)


def of_nodes(figure: str) -> numpy.ndarray:
    return numpy.array([node[figure] for node in pool.status()["nodes"]]) // MIB


fetched = []
for crowd in range(6):
    for prompt in range(16 if crowd == 0 else 8):
        keys = [f"{crowd}-{prompt}-{i}" for i in range(len(chunks))]
        assert all(result.cached for result in client.publish(keys, chunks, timeout=20))
    time.sleep(1)  # For a heartbeat.
    before = of_nodes("payload_bytes_received")
    for _ in range(4):
        gather_crowd(pool, keys, pool.names("node"))
        calls = [reader.start_restore(keys, numpy.zeros_like(chunks)) for reader in readers]
        assert all(call.result().count == len(keys) for call in calls)
    time.sleep(4)  # For the copies to go.
    fetched.append(int(max(of_nodes("payload_bytes_received") - before)))
    print("loans:", of_nodes("ssd_loan_bytes"), "memory used:", of_nodes("memory_used_bytes"))
assert min(fetched) > 0, "no copy was made"
verdict(
    max(fetched) >= 2 * len(chunks), f"for prompts of {len(chunks)} MiB, a node fetched up to {fetched} MiB"
)
