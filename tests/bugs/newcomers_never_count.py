"""Nodes that join while the pool waits for half of its nodes do not count at the next restart either.

Both nodes die for good as the metadata server restarts. Three new ones take 10 objects, and the server
restarts again. Passes if the objects are read within 30 s. With `control` they join before the loss.
"""

import sys
import time

from harness import KIB, missing, payload, save, wait_until
from lib import new_pool
from verdict import verdict

pool = new_pool(nodes=2, memory="16MiB")
old, (meta,) = pool.names("node"), pool.names("meta")


def add_nodes() -> None:
    for i in range(3):
        pool.add_node(f"new-{i}", "--memory=16MiB")


if "control" in sys.argv:
    add_nodes()
time.sleep(3)
pool.kill(meta, *old)
pool.restart(meta)
if "control" not in sys.argv:
    add_nodes()
client = pool.client(near_copies=False)  # What the pool itself has is the question.
wait_until(lambda: client.put("first", payload("first", KIB)).cached, "a Put")
objects = save(client, "k", 10, KIB)
time.sleep(3)
pool.kill(meta)
pool.restart(meta)
end = time.monotonic() + 30
while (lost := missing(client, objects)) and time.monotonic() < end:
    time.sleep(1)
verdict(lost, f"{len(lost)} of {len(objects)} objects cannot be read")
