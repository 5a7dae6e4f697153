"""A chunk that the shared buffers hand back is read with no fan-out, so a crowd swamps its holder.

A shared restore looks its keys up with `will_read` off, and does not ask again when it reads one directly.
So the leader counts no reader, and gives no relay. 48 servers, each with its own buffers, restore one chunk
that is over a quarter of those. Passes if all get it. In `control` the chunk fits the buffers, and `plain`
has none.
"""

import collections
import sys
import time

import numpy
from harness import MIB
from lib import new_pool
from verdict import verdict

SERVERS = 48
pool = new_pool(nodes=8, memory="128MiB", node_flag=["--max-rate=20MB"])
shared_bytes = (16 if "control" in sys.argv else 8) * MIB
groups = [None if "plain" in sys.argv else f"server-{n}" for n in range(SERVERS)]
clients = [pool.client(threads=1, share_with=group, shared_bytes=shared_bytes) for group in groups]
assert pool.client(replicas=1).put("key", bytes(4 * MIB)).cached
for client in clients:
    client.lookup(["another"])
time.sleep(3)
buffers = numpy.ones((SERVERS, 1, 4 * MIB), numpy.uint8)
calls = [client.start_restore(["key"], own, timeout=5) for client, own in zip(clients, buffers, strict=True)]
ends = collections.Counter(call.result().stopped_by or "whole" for call in calls)
time.sleep(1)
relayed = pool.total("relayed_reads")
verdict(ends["whole"] < SERVERS and relayed == 0, f"{dict(ends)}; {relayed} reads were relayed")
