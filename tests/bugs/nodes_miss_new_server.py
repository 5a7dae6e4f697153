"""If a pool's only metadata server dies just after a second has joined, the nodes never find the second.

A node hears of a new server only in the answer to its next heartbeat, and a small pool is copied sooner than
that. The first server is killed as soon as the second has every shard. Passes if all six nodes are up within
10 s. With `control`, it is killed a second later.
"""

import contextlib
import json
import sys
import time

from harness import free_address, run, start
from harness.wire import Line, Message
from lib import new_pool
from verdict import verdict

pool, second = new_pool(nodes=6), free_address()
first = pool["meta-a"]


def copies() -> int:
    with contextlib.suppress(OSError), Line(second) as line:
        line.put(Message(status_request={}))
        return int(line.get().meta_status.in_sync)
    return 0


def nodes_up() -> int:
    status = json.loads(run("status", "--json", f"--address={second}", code=None).stdout or "{}")
    return sum(node["up"] for node in status.get("nodes", ()))


# The nodes' next heartbeats all fall due, and are then a whole interval away.
with pool.paused(*pool.names("node")):
    time.sleep(0.3)
start("meta", "--name=second", f"--listen={second}", f"--etcd={pool.servers('etcd')[0].listen}")
while copies() < 64:
    time.sleep(0.002)
time.sleep("control" in sys.argv)
pool.kill(first.name)
killed = time.monotonic()
while (up := nodes_up()) < 6 and time.monotonic() < killed + 10:
    time.sleep(0.1)
verdict(up < 6, f"the second server has {up} of 6 nodes, {time.monotonic() - killed:.1f} s after the kill")
