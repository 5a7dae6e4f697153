"""A node that held its replicas without evicting, and comes back empty, is refilled only to 7/8.

Repairs take the last eighth of a node's memory for full, though the node evicts only in the last 1/64. So the
rest stay short, or with `racks` exposed, until somebody writes, and the restart gate says no.
Passes if the pool heals and loses nothing. With `control`, the node was 80% full. With `drain`, a node is
drained into an empty one of the same size.
"""

import sys
import time

from harness import KIB, free_address, missing, save
from lib import new_pool
from verdict import verdict

racked, size = "racks" in sys.argv, 256 * KIB
pool = new_pool(nodes=0, memory="64MiB", meta_flag=["--shards=8", "--no-fan-out"])
listen = [free_address() for _ in range(3)]


def start(i):
    flags = [f"--rack=r{min(i, 1)}"] if racked else ["--memory=256MiB"] if i == 1 else []
    return pool.add_node(f"n{i}", *flags, listen=listen[i])


nodes = [start(i) for i in range(3 if racked else 2)]
client = pool.client()
objects = save(client, "o", 205 if "control" in sys.argv else 243, size)
pool.wait_healthy()
assert pool.status()["objects"] == len(objects)
if "drain" in sys.argv:
    pool.add_node("new", *(["--rack=r0"] if racked else []))
    ran = pool.run("drain", "n0", "--timeout=30s", code=None)
    print(ran.stdout[-600:], ran.stderr[-600:], pool.run("status", code=None).stdout)
    verdict(ran.returncode, f"drain exited with {ran.returncode}; {len(missing(client, objects))} lost")
nodes[0].kill()
nodes[0].wait()
start(0)
for _ in range(30):
    time.sleep(1)
    if not (status := pool.status())["problems"]:
        break
print(pool.run("status", code=None).stdout)
gate = pool.run("status", "--may-restart", "n1", code=None)
print("the gate:", gate.stdout, gate.stderr)
lost = len(missing(client, objects))
verdict(
    status["problems"] or lost,
    f"of {len(objects)}: {status['under_replicated']} short, {status['rack_exposed']} exposed, {lost} lost",
)
