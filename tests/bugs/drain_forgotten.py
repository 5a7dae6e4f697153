"""A node forgets at a restart that it is being drained, unless a `kvtarn drain` command is still waiting.

The command has said that the node is empty and can be stopped. The node crashes and its supervisor starts it
again, and it then takes new Puts. They are single copies, so stopping it loses them. The command's help
does say that a restart ends a drain, but nobody is told that this one has happened.
Passes if it takes none. With the argument `control`, the node does not restart.
"""

import sys

from harness import KIB, save, wait_until
from lib import new_pool
from verdict import verdict

pool = new_pool(nodes=2)
node, client = pool.names("node")[0], pool.client(replicas=1)
save(client, "old", 20, 4 * KIB)
said = pool.run("drain", node).stdout.strip()
if "control" not in sys.argv:
    pool.kill(node)
    pool.restart(node)
    # A pool with only one node that takes replicas is not healthy, so that problem alone may remain.
    wait_until(
        lambda: all(problem.startswith("Only 1 node can take") for problem in pool.status()["problems"]),
        "the node to be back",
    )
wait_until(lambda: pool.node_status(node)["up"], "the node")

taken = 0
for i in range(200):
    if client.put(f"new-{i}", bytes(4 * KIB)).value == "stored":
        explained = pool.run("explain", f"new-{i}", code=None).stdout
        if taken := int(node in explained.split()):
            break
verdict(
    taken, f"the drain said '{said}'; that node then took {'a' if taken else 'no'} new object in {i + 1} Puts"
)
