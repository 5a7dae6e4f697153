"""Once a copy of a stopped local pool runs, a command on the original folder acts on the copy.

Passes if the copy keeps its objects through a `clear` of the stopped original. With `control`, the running
pool is the original, and the command names the copy.
"""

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
running, stopped = (original, copy) if "control" in sys.argv else (copy, original)
running.up()
running.wait_healthy()
objects = save(running.client(), "k", 10, KIB)
result = stopped.run("clear", "default", code=None)
lost = missing(running.client(), objects)
for command in (["status"], ["restart", "etcd-a"], ["up", "--detach"]):
    assert lost or stopped.run(*command, code=None).returncode != 0, command
verdict(lost, f"`clear` exited with {result.returncode}, and the other folder's pool lost {len(lost)} of 10")
