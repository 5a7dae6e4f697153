"""Giving the nodes of a full, idle pool their rack labels evicts some of its objects.

Ten nodes are restarted in turn, each after the gate's yes, with labels for five racks. Objects are then
exposed, and their pieces should move "as soon as there is a rack with room". They are moved into full nodes
instead, which evict. Passes if nothing is lost. With `control`, the nodes restart without labels.
"""

import sys
import tempfile
import time
from pathlib import Path

from harness import MIB, Pool, free_address, missing, save
from verdict import verdict

puts = next((int(word) for word in sys.argv[1:] if word.isdigit()), 330)
pool = Pool(Path(tempfile.mkdtemp()), nodes=0, memory="32MiB")
pool.up()
addresses = [free_address() for _ in range(10)]
nodes = [pool.add_node(f"n{i}", listen=address) for i, address in enumerate(addresses)]
client = pool.client()
objects = save(client, "key", puts, MIB)
time.sleep(3)
objects = {key: data for key, data in objects.items() if client.probe([key]).count}
print(pool.run("status").stdout.splitlines()[0])
for i, node in enumerate(nodes):
    pool.run("status", "--may-restart", f"n{i}", "--wait=30s")
    node.terminate()
    node.wait()
    pool.add_node(f"n{i}", *([] if "control" in sys.argv else [f"--rack=r{i // 2}"]), listen=addresses[i])
time.sleep(10)
print(pool.run("status").stdout.splitlines()[0])
lost = missing(client, objects)
verdict(lost, f"{len(lost)} of {len(objects)} objects were evicted, with no Put and no lost replica")
