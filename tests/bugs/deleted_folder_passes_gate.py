"""A node whose SSD folder has been deleted seems healthy, and the gate lets it restart.

It goes on through the files that it has open, and they end with its process.
Passes if `status` names it, the gate says no, and a drain then lets it restart with nothing lost.
With `control`, the folder stays.
"""

import shutil
import sys

from harness import MIB, free_address, missing, save
from lib import new_pool
from verdict import verdict

pool, listen = new_pool(nodes=0, replicas=1, memory="16MiB"), free_address()
node, client = pool.add_node("n", "--ssd=256MiB", listen=listen, folder=pool.dir / "ssd"), pool.client()
save(client, "early", 20, MIB)
if "control" not in sys.argv:
    shutil.rmtree(pool.dir / "ssd")
objects = save(client, "k", 100, MIB)
named = any("deleted" in problem for problem in pool.status()["problems"])
if named:
    assert "Drain the node" in pool.run("status", "--may-restart=n", "--wait=3", code=3).stdout
    pool.add_node("heir", "--memory=256MiB")
    pool.run("drain", "n")
pool.run("status", "--may-restart=n", "--wait=30")
node.terminate()
node.wait()
pool.add_node("n", "--ssd=256MiB", listen=listen, folder=pool.dir / "ssd")
lost = missing(client, objects)
verdict(lost, f"{len(lost)} of {len(objects)} objects are gone; status named the node: {named}")
