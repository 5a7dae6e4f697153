"""An empty KVTARN_TOKEN or KVTARN_TOKEN_FILE, as after a failed `$(cat ...)`, starts an open pool or server.

Passes if `up`, `meta` and `node` exit with 2 and name the variable, while a token from elsewhere still
serves.
"""

import subprocess
import tempfile

from harness import run
from lib import TOKEN
from verdict import verdict

up = ["up", "--detach", "--meta=1", "--nodes=1", "--memory=8MiB", f"--dir={tempfile.mkdtemp()}"]
node = ["node", "--address=127.0.0.1:7001", "--memory=8MiB"]
for variable in ("KVTARN_TOKEN", "KVTARN_TOKEN_FILE"):
    for command in (up, ["meta", "--etcd=http://127.0.0.1:2379"], node):
        try:
            result = run(*command, env={variable: ""}, code=None, timeout=30)
        except subprocess.TimeoutExpired:
            verdict(True, f"`{command[0]}` runs with an empty {variable}")
        if result.returncode != 2 or f"{variable}: it is empty" not in result.stderr:
            verdict(True, f"`{command[0]}` exited with {result.returncode} with an empty {variable}")
run(*up, env={"KVTARN_TOKEN": TOKEN, "KVTARN_TOKEN_FILE": ""})
run(*up, env={"KVTARN_TOKEN": ""})
verdict(False, "each was refused")
