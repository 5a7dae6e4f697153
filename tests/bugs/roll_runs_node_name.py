"""Whoever holds one node can run a command on the machine of the operator who next rolls the pool.

Only a node itself checks its name: the metadata servers take any, and `kvtarn roll` hands it to the
operator's command as $1. In the command of docs/restarts.md that is ssh's first argument, so a node called
`-oProxyCommand=...` has ssh run what it likes, with the keys that may sudo on the whole fleet. A preloaded
`isalnum` lets the unmodified program take such a name. It needs `ssh`, which connects nowhere.
Passes if the command is not run. With the argument `control`, the node has a plain name.
"""

import os
import re
import subprocess
import sys
import time
from pathlib import Path

from harness import start
from racked import ADDRESS, RackedPool
from verdict import verdict

command = re.search(r"kvtarn roll .*--run '(.*)'", Path("docs/restarts.md").read_text())[1]
pool = RackedPool(3, 0, "16MiB")
subprocess.run(
    ["cc", "-shared", "-fPIC", "-xc", "-", "-o", f"{pool.dir}/any.so"],
    input="int isalnum(int c) { return 1; }",
    text=True,
    check=True,
)
name = "a" if "control" in sys.argv else f"-oProxyCommand=touch {pool.dir}/ran"
flags = [f"--name={name}", "--listen=127.0.0.1:7300", f"--address={ADDRESS}", "--memory=16MiB"]
node = start("node", *flags, env={"LD_PRELOAD": f"{pool.dir}/any.so"})
time.sleep(3)
assert node.poll() is None, "the node refused its name, so this script must forge one in another way"

roll = pool.cli("roll", "--nodes-only", "--timeout=10s", "--run", command, code=None)
ran = os.path.exists(f"{pool.dir}/ran")
verdict(ran, f"the node's command was run: {ran}; the roll said {roll.stdout.strip()!r}")
