"""A drain that was cancelled begins again when etcd is recovered from a backup that was taken during it.

The node has restarted since the cancel, so it does not know, and the metadata server believes etcd.
Passes if the node is not draining after the recovery. With `control` the node does not restart.
"""

import sys
import time

from harness import run, wait_until
from harness.etcd import call
from lib import new_pool
from verdict import verdict

pool = new_pool(nodes=2, replicas=1)
etcd, (meta,), node = pool["etcd-a"], pool.names("meta"), pool.names("node")[0]


def contents():
    return call(etcd, "kv/range", key="AA==", range_end="AA==")["kvs"]


pool.run("drain", node)
backup = contents()
pool.run("drain", node, "--cancel")
if "control" not in sys.argv:
    pool.restart(node)
pool.wait_healthy()
assert not pool.node_status(node)["draining"]

pool.kill(meta)
for kv in backup:
    call(etcd, "kv/put", key=kv["key"], value=kv["value"])
run("recover", f"--etcd=http://{etcd.listen}")
pool.restart(meta)
wait_until(lambda: pool.status()["ready"] and pool.node_status(node)["up"], "the pool", timeout=60)
pool.release()
end = time.monotonic() + 15
while not (draining := pool.node_status(node)["draining"]) and time.monotonic() < end:
    time.sleep(0.5)
if draining:
    pool.run("drain", node, "--cancel")
    wait_until(lambda: not pool.node_status(node)["draining"], "a second cancel to end it")
verdict(draining, f"after the recovery the node is {'draining' if draining else 'at work'}")
