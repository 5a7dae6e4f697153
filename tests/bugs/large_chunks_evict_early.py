"""With large chunks, full nodes evict while the new ones, which are half of the pool, have room.

Five nodes of 64 MiB are filled, and five empty ones join. Chunks of 13 MiB are put until a new node is 82%
used. Passes if nothing is evicted. With `control` the chunks have 1 MiB.
"""

import sys
import time

from harness import MIB
from lib import new_pool
from verdict import verdict

size, pause_s = (MIB, 0.1) if "control" in sys.argv else (13 * MIB, 0.6)
pool = new_pool(nodes=5, memory="64MiB")
client = pool.client(near_copies=False)  # They would take room too.
old = [f"old-{i}" for i in range(280)]
assert all(client.put(key, bytes(MIB)).cached for key in old)
for i in range(5):
    pool.add_node(f"new-{i}", "--memory=64MiB")
time.sleep(2)
before, lost, used, puts = sum(client.probe(old).found), 0, 0.0, 0
while not lost and used <= 0.82:
    assert client.put(f"chunk-{puts}", bytes(size)).cached
    puts += 1
    time.sleep(pause_s)
    nodes = [node for node in pool.status()["nodes"] if node["name"].startswith("new-")]
    used = max(node["memory_used_bytes"] / node["memory_bytes"] for node in nodes)
    lost = before - sum(client.probe(old).found)
verdict(lost, f"{lost} of {before} objects are gone, and the fullest new node is {used:.0%} used")
