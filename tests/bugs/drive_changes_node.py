"""A drive comes up under another node, which then holds two pieces of an object. The pool is healthy, and
that one node's death loses it.

Two nodes with two drives each restart with one folder swapped, as when two mounts change places. A replica
that the index lists already is moved to whichever node offers it, without the check that every other offered
replica gets.

Passes if both nodes refuse their folders, and nothing is lost once they have their own again. With the
argument `unnamed` the folders do not say whose they are, as in release 0.2.0. Then it passes if one node's
death, once the pool is healthy, loses nothing.
"""

import subprocess
import sys

import harness
from harness import MIB, free_address, missing, save, wait_until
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
swapped = {"n0": ("n0-a", "n1-a"), "n1": ("n0-b", "n1-b")}
if "unnamed" in sys.argv:
    for file in pool.dir.glob("n?-?/node"):
        file.unlink()
    nodes |= {name: start(name, *drives) for name, drives in swapped.items()}
else:
    for name, drives in swapped.items():
        flags = [f"--name={name}", f"--listen={listen[name]}", f"--address={pool.address}", "--memory=16MiB"]
        flags += ["--ssd=256MiB", *(f"--dir={pool.dir / drive}" for drive in drives)]
        node = harness.start("node", *flags, stderr=subprocess.PIPE, text=True)
        first_words = next(line for line in node.stderr if "is serving" in line or "last used by" in line)
        if "is serving" in first_words or node.wait() == 0:
            verdict(True, f"{name} started with another node's folder")
    nodes |= {name: start(name, f"{name}-a", f"{name}-b") for name in swapped}
pool.wait_healthy()
nodes["n0"].kill()
nodes["n0"].wait()
wait_until(lambda: not all(node["up"] for node in pool.status()["nodes"]), "the death to be noticed")
lost = len(missing(client, objects))
verdict(lost, f"one node's death lost {lost} of {len(objects)} objects")
