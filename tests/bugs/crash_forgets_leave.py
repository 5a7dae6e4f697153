"""Metadata servers that all restart unasked forget a reserved yes, so two racks get one within ten seconds.

Passes if the second rack is told no until they are over, and yes afterwards. With `control`, none restarts.
"""

import sys
import tempfile
import time
from pathlib import Path

from harness import MIB, Pool, save
from verdict import verdict

pool = Pool(Path(tempfile.mkdtemp()), meta=3, nodes=6)
pool.up()
save(pool.client(), "k", 10, MIB)
pool.run("status", "--may-restart=store-a", "--wait=60", "--no-reserve")
began = time.monotonic()
pool.run("status", "--may-restart=store-a", "--wait=60")
if "control" not in sys.argv:
    for name in pool.names("meta"):
        pool.restart(name)
        pool.wait_healthy()
pool.run("status", "--may-restart=store-b", "--wait=60")
took = time.monotonic() - began
verdict(took < 10, f"store-b was told yes {took:.1f} s after store-a asked")
