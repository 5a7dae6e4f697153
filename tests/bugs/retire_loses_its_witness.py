"""Of two metadata servers that are retired together, one is reported as stuck, although it has left.

`kvtarn retire` watches through one other server. Once that has left too, it reads the map of its first answer for
ever. It fails, and a local pool keeps the server in pool.json, so that the next `up` brings it back.
With `control` the two are the last by name, so that the one which is watched through stays.
"""

import subprocess
import sys
import tempfile

from harness import run, start
from verdict import verdict

for _ in range(3):
    where = f"--dir={tempfile.mkdtemp()}/pool"
    run("up", "--meta=5", "--nodes=2", "--memory=16MiB", "--detach", where)
    names = ["meta-d", "meta-e"] if "control" in sys.argv else ["meta-a", "meta-b"]
    asks = {name: start("retire", name, "--timeout=20s", where, stderr=subprocess.STDOUT) for name in names}
    said = {name: ask.communicate()[0].strip().splitlines()[-1] for name, ask in asks.items()}
    listed = run("status", where, code=None).stdout
    for name, ask in asks.items():
        if ask.returncode != 0 and name not in listed:
            run("up", "--detach", where)
            back = name in run("status", where, code=None).stdout
            verdict(True, f"{name} had left, but: {said[name]}; `up` brought it back: {back}")
    run("down", where)
verdict(False, "every retirement was reported as it ended")
