"""After a power cut, the nodes that start first evict saved objects to repair what the later ones still hold.

Two of four nodes start half a minute late, and so are given up. Nobody writes meanwhile.
Passes if every object that was wholly on SSD is still there.
"""

import time

from harness import KIB, missing, save
from lib import new_pool
from verdict import verdict

pool = new_pool(nodes=4, memory="16MiB", ssd="64MiB")
client, nodes = pool.client(), pool.names("node")
objects = save(client, "key", 640, 200 * KIB)
time.sleep(5)
objects = {
    key: data
    for key, data in objects.items()
    if pool.run("explain", key, code=None).stdout.count("SSD of") == 2
}
assert len(objects) > 300, len(objects)
pool.kill(*nodes, *pool.names("meta"))
for name in [*pool.names("meta"), *nodes[:2]]:
    pool.restart(name)
time.sleep(30)
for name in nodes[2:]:
    pool.restart(name)
pool.wait_healthy()
lost = missing(client, objects)
verdict(bool(lost), f"{len(lost)} of {len(objects)} objects are lost")
