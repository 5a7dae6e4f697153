"""`down` on a stopped pool's folder erases what a copy's nodes have kept, if its metadata server is down.

The copy's servers are stopped with SIGTERM, as for an upgrade, while its etcd runs on. Passes if the copy
has its objects after `up`. With `control`, there is no `down`. With `stopped`, its etcd has stopped too.
Then `down` on the copy's own folder must still erase that memory.
"""

import signal
import subprocess
import sys
import tempfile
from pathlib import Path

from harness import KIB, Pool, missing, save
from lib import new_pool
from verdict import verdict

original, copy = new_pool(nodes=2), Pool(Path(tempfile.mkdtemp()) / "copy")
original.down()
subprocess.run(["cp", "-a", original.dir, copy.dir], check=True)
copy.up()
copy.wait_healthy()
objects = save(copy.client(), "k", 10, KIB)
for role in ("node", "meta"):
    copy.kill(*copy.names(role), number=signal.SIGTERM)
if "stopped" in sys.argv:
    copy.kill(*copy.names("etcd"))
if "control" not in sys.argv:
    original.run("down", code=None)
copy.up()
copy.wait_healthy()
lost = missing(copy.client(), objects)
if "stopped" in sys.argv:
    for role in ("node", "meta", "etcd"):
        copy.kill(*copy.names(role), number=signal.SIGTERM)
    copy.down()
    assert not any(Path("/dev/shm").glob("kvtarn-memory-*"))
verdict(lost, f"the copy lost {len(lost)} of 10 objects")
