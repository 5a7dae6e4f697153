"""After a power cut only three of six nodes return, and `kvtarn status` reports no problem.

The metadata servers know of a node only from its heartbeats, so once they have all restarted they miss none.
Passes if `status` goes on reporting a problem for 30 s after the pool is ready. With the argument `control`,
the metadata server stays up.
"""

import sys
import time

from harness import wait_until
from lib import new_pool
from verdict import verdict

pool = new_pool(nodes=6)
nodes, metas = pool.names("node"), [] if "control" in sys.argv else pool.names("meta")
pool.kill(*metas, *nodes)
for name in metas + nodes[:3]:
    pool.restart(name)


def half_is_back():
    status = pool.status()
    attached = [node["name"] for node in status["nodes"] if node["up"] and not node["unattached_shards"]]
    return status["ready"] and sorted(attached) == sorted(nodes[:3])


wait_until(half_is_back, "the pool to be ready with three nodes")
give_up_at = time.monotonic() + 30
while (problems := pool.status()["problems"]) and time.monotonic() < give_up_at:
    time.sleep(0.2)
verdict(not problems, f"with 3 of 6 nodes gone, the problems that `status` reports are {problems}")
