"""Servers that run accept a token file on which no server starts.

The pool's token has under 32 characters, and step 1 of a rotation puts one from `kvtarn token` beside it. A
node then restarts. Passes if it starts, or if the running servers had objected to the file. With `control`,
the old token has 32 characters.
"""

import signal
import sys
import time

from harness import MIB, missing, run, save
from lib import new_pool
from verdict import verdict

OLD = "Zk3vQ9pLx2Tt7RwYb1Nc" + ("Hd5sJ8uMe4Ga" if "control" in sys.argv else "")
pool = new_pool(nodes=1, replicas=1, token=OLD)
objects, new = save(pool.client(), "k", 10, MIB), run("token", "--new").stdout.strip()
(pool.dir / "next").write_text(f"{OLD}\n{new}\n")
(pool.dir / "next").rename(pool.dir / "token")
time.sleep(2)
assert not missing(pool.client(token=new), objects)
warned = any("token file" in line for _, lines in pool.logs() for line in lines)
pool.kill("store-a", number=signal.SIGTERM)
up = pool.run("up", "--detach", code=None)
status, down = pool.run("status", code=None), pool.run("down", code=None)
verdict(
    up.returncode != 0 and not warned,
    f"up, status and down end with {up.returncode}, {status.returncode} and {down.returncode}. {up.stderr}",
)
