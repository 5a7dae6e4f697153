"""A grouped key gives its earlier bytes after a rebuild, long after it was put again.

Two keys are saved as a run. Their node is away until it is given up, and the first key is put again on
another. The node returns, and the leader takes its run back without that member. Then the only metadata
server restarts, and the run's node is the first to report. The younger object is intact, on a node that is
paused for that moment. With `lost`, that node is dead.

Passes if the key never gives its earlier bytes, and the other member is still read. With `control`, each key
was saved alone, so the earlier object is freed when its node returns.
"""

import signal
import sys
import time

import kvtarn
from harness import wait_until
from lib import new_pool
from verdict import verdict

pool = new_pool(nodes=1, replicas=1)
(meta,), (early,) = pool.names("meta"), pool.names("node")
client = pool.client()
key, neighbour = kvtarn.group_keys(map(str, range(18)))[16:]


def read(wanted: bytes) -> bytes | None:
    buffer = bytearray(5)
    return bytes(buffer) if client.restore([wanted], [buffer]).count else None


for keys in [[key], [neighbour]] if "control" in sys.argv else [[key, neighbour]]:
    assert {each.value for each in client.publish(keys, [b"first"] * len(keys))} == {"stored"}
late = pool.add_node("late")
with pool.paused(early):
    wait_until(lambda: client.probe([key]).stopped_by == "miss", "the node to be given up", 120)
    assert client.put(key, b"later").value == "stored"
wait_until(lambda: read(neighbour) == b"first", "the node's return")
wait_until(lambda: read(key) == b"later", "the later bytes")
# It is confirmed only after what the shard had to write to etcd before.
assert client.remove(kvtarn.group_keys(map(str, range(19)))[18])
time.sleep(3)  # For the node to free what it is told to.

late.send_signal(signal.SIGKILL if "lost" in sys.argv else signal.SIGSTOP)
pool.kill(meta)
pool.start("restart", meta)
wait_until(lambda: read(neighbour) == b"first", "the first node's report")
got = read(key)
if "lost" not in sys.argv:
    late.send_signal(signal.SIGCONT)
    wait_until(lambda: read(key) == b"later", "the younger object")
verdict(got == b"first", f"after the restart, the key gave {got!r}")
