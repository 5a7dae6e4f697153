"""A command on a copy of a running local pool's folder acts on the original pool.

Passes if `down`, `clear`, `restart` and `up` refuse the copy, and the original keeps its objects. Once the
original has stopped, the copy must start.
"""

import subprocess
import tempfile
from pathlib import Path

from harness import KIB, Pool, missing, save
from lib import new_pool
from verdict import verdict

pool = new_pool(nodes=2)
objects = save(pool.client(), "k", 10, KIB)
copy = Pool(Path(tempfile.mkdtemp()) / "copy")
with pool.paused(*pool.names("etcd")):
    subprocess.run(["cp", "-a", pool.dir, copy.dir], check=True)
for command in (["down"], ["clear", "default"], ["restart", "store-a"], ["up", "--detach"]):
    result = copy.run(*command, code=None)
    if result.returncode != 2 or "is a copy of" not in result.stderr:
        verdict(True, f"`{command[0]}` on the copy exited with {result.returncode}")
pool.wait_healthy()
assert not missing(pool.client(), objects)
pool.down()
copy.up()
verdict(False, "the copy was refused until the original had stopped")
