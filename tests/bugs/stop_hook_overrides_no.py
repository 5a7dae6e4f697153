"""A node's stop hook ends after a minute though the gate says no, and saved objects then cannot be read.

One node is restarting. This runs the chart's own hook for another, with its minute cut to 2 s. Passes if the
hook is still waiting after 10 s.
"""

import os
import re
import signal
import subprocess
from pathlib import Path

from harness import BINARY, KIB, save
from lib import new_pool
from verdict import verdict

chart = Path("deploy/helm/kvtarn/templates/_helpers.tpl").read_text()
(hook,) = re.findall(r"preStop:\s+exec:\s+command: \[sh, -c, '(.*)'\]", chart)
pool = new_pool(nodes=3, replicas=2)
save(pool.client(), "k", 30, KIB)
pool.kill("store-a", number=signal.SIGTERM)

pod = {
    "PATH": f"{BINARY.parent}:{os.environ['PATH']}",
    "KVTARN_NAME": "store-b",
    "KVTARN_ADDRESS": pool.address,
}
try:
    command = ["sh", "-c", hook.replace("60s", "2s")]
    ran = subprocess.run(command, env=pod, capture_output=True, text=True, timeout=10)
except subprocess.TimeoutExpired:
    verdict(False, "after 10 s the hook is still waiting")
verdict(True, f"the hook ended on '{(ran.stdout + ran.stderr).strip()}'")
