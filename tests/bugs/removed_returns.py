"""Objects whose Remove was confirmed come back with a node that was away for 16 s, which is less than a large
node's restart.

Passes if none of them can be read afterwards. A Remove that is not confirmed binds nobody.

With the argument `rebuild`, the only metadata server restarts before the node returns, and so forgets the
Removes.
"""

import sys
import time

from harness import KIB, missing, save
from lib import new_pool
from verdict import verdict

pool = new_pool(nodes=6)
client = pool.client()
objects = save(client, "small", 60, 64 * KIB)
node = pool.names("node")[0]
pool.pause(node)
time.sleep(16)
removed = {key: data for key, data in objects.items() if client.remove(key)}
assert removed, "a pool with one node away should still confirm Removes"
if "rebuild" in sys.argv:
    meta = pool.names("meta")[0]
    pool.kill(meta)
    pool.start("restart", meta)
pool.resume(node)
pool.wait_healthy()
time.sleep(4)
back = len(removed) - len(missing(client, removed))
verdict(back, f"{back} of {len(removed)} removed objects can be read again")
