"""A metadata server that misses `kvtarn close --cancel` later says that every node may stop.

One of three servers is paused during the cancel, and wakes. The other two then die. Passes if the gate says
no to both nodes at once. With `control` no server is paused.
"""

import sys
import tempfile
import time
from pathlib import Path

from harness import KIB, Pool, save
from verdict import verdict

pool = Pool(Path(tempfile.mkdtemp()), meta=3, nodes=2, memory="16MiB")
pool.up()
late, *others = pool.names("meta")
save(pool.client(), "k", 10, KIB)
pool.run("close")
if "control" not in sys.argv:
    pool.pause(late)
pool.run("close", "--cancel", code=0 if "control" in sys.argv else 3)
pool.resume(late)
time.sleep(3)
pool.wait_healthy()
pool.kill(*others)
answer = pool.run("status", "--may-restart=" + ",".join(pool.names("node")), code=None)
verdict(answer.returncode == 0, answer.stdout.strip())
