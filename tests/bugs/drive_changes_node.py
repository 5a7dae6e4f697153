"""A drive comes up under another node, which then holds two pieces of an object. The pool is healthy, and
that one node's death loses it.

Two nodes with two drives each restart with one folder swapped, as when two mounts change places. A replica
that the index lists already is moved to whichever node offers it, without the check that every other offered
replica gets.

Passes if one node's death loses nothing, or if `status` and the gate both warned, or if a node refused the
folder. drive_changes_node [control] restarts them with their own drives.
"""

import sys
import time

from harness import MIB, free_address, missing, save
from lib import new_pool
from verdict import verdict

pool = new_pool(nodes=0, memory="16MiB")
listen = {f"n{i}": free_address() for i in range(7)}


def start(name, *drives):
    return pool.add_node(
        name, "--ssd=256MiB", listen=listen[name], folder=",".join(str(pool.dir / d) for d in drives)
    )


nodes = {name: start(name, f"{name}-a", f"{name}-b") for name in listen}
client = pool.client()
objects = save(client, "o", 200, 2 * MIB)
for name in ("n0", "n1"):
    nodes[name].terminate()
    nodes[name].wait()
second, first = ("n0-b", "n1-a") if sys.argv[1:] else ("n1-a", "n0-b")
try:
    nodes["n0"], nodes["n1"] = start("n0", "n0-a", second), start("n1", first, "n1-b")
except AssertionError:
    verdict(False, "a node did not join with another's folder")
time.sleep(15)  # Time for repair.
problems, gate = pool.status()["problems"], pool.run("status", "--may-restart", "n0", code=None)
print("problems:", problems, "gate:", gate.stdout.strip())
readable = {key: objects[key] for key in objects.keys() - missing(client, objects)}
nodes["n0"].kill()
time.sleep(16)
lost = len(missing(client, readable))
verdict(
    lost and (not problems or gate.returncode == 0),
    f"one node's death lost {lost} of {len(readable)} objects",
)
