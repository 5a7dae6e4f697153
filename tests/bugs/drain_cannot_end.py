"""A drain that leaves fewer nodes than an object has pieces never ends, and nothing says so.

Six nodes are drained down to four. Only the metadata servers' logs say "a drain is stuck", while `status`
calls the pool healthy. Passes if the command ends within 30 s, in whatever way, or `status` names a problem.
With `control`, seven are drained down to five.
"""

import subprocess
import sys
import tempfile
from pathlib import Path

from harness import MIB, Pool, save
from verdict import verdict

pool = Pool(Path(tempfile.mkdtemp()), meta=3, nodes=7 if "control" in sys.argv else 6, memory="96MiB")
pool.up()
pool.wait_healthy()
save(pool.client(), "key", 60, 2 * MIB)
first, second, *_ = pool.names("node")
pool.run("drain", first)
drain = pool.start("drain", second, stderr=subprocess.STDOUT)
try:
    verdict(False, f"the second drain ended with status {drain.wait(30)}")
except subprocess.TimeoutExpired:
    print(pool.run("status", code=None).stdout)
    now = pool.status()
    drain.kill()
    said = drain.communicate()[0].splitlines()[-1]
    verdict(
        not now["problems"],
        f"after 30 s the drain still says '{said}', "
        f"and status has the problems {now['problems']} and remarks {now['remarks']}",
    )
