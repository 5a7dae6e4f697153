"""A pool with one metadata server stops serving as soon as etcd loses its quorum.

Passes if saved objects can be read, and a Put is stored. With `control`, the pool has three metadata servers.
"""

import sys
import tempfile
import time
from pathlib import Path

from harness import KIB, Pool, missing, save
from verdict import verdict

pool = Pool(Path(tempfile.mkdtemp()), meta=3 if "control" in sys.argv else 1, nodes=3)
pool.up()
client = pool.client(timeout=5)
objects = save(client, "key", 10, KIB)
pool.kill("etcd-a", "etcd-b")
time.sleep(3)
unread, put = missing(client, objects), client.put("new", b"bytes").value
verdict(
    bool(unread) or put != "stored", f"{len(unread)} of {len(objects)} objects cannot be read; a Put is {put}"
)
