"""A key's earlier object wins over the one that was saved last, with no recovery of etcd: the pool serves the
old bytes and frees the new.

It takes a rebuild in which the nodes report later than 12 s, as when they boot after the metadata servers.
Pauses stand in for that.
Passes if the key gives the bytes that were last told "stored", or misses. With the argument `control`, all
report within the 12 s.
"""

import sys
import time

from harness import KIB, payload
from lib import new_pool
from verdict import verdict

pool = new_pool(nodes=6)
client = pool.client(timeout=5)
first, second = payload("first", 64 * KIB), payload("second", 64 * KIB)
assert client.put("key", first).value == "stored"
early = min(pool.holders_of("key"))
pool.pause(early)
time.sleep(2)
assert client.remove("key")  # An eviction that the node misses does as well.
assert client.put("key", second).value == "stored"

meta, late = pool.names("meta")[0], [name for name in pool.names("node") if name != early]
late.remove(max(set(late) - pool.holders_of("key")))  # The pool is never without a node.
pool.pause(*late)
pool.kill(meta)
pool.start("restart", meta)
time.sleep(2 if "control" in sys.argv else 15)
print(pool.status()["problems"])
pool.resume(early)
time.sleep(2)
pool.resume(*late)
pool.wait_healthy()
time.sleep(3)
got = client.get("key")
verdict(
    got == first,
    f"with every node back, the key gives {({first: 'its EARLIER bytes', second: 'the saved bytes', None: 'a miss'})[got]}",
)
