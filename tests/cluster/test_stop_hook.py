"""The command that the chart has each server's pod run before it stops."""

import os
import re
import subprocess
from collections.abc import Callable

from harness import Pool
from harness.program import BINARY, TREE


def test_the_charts_stop_hook_asks_the_gate_once(make_pool: Callable[..., Pool]) -> None:
    chart = (TREE / "deploy/helm/kvtarn/templates/_helpers.tpl").read_text()
    (hook,) = re.findall(r"preStop:\s+exec:\s+command: \[sh, -c, '(.*)'\]", chart)
    pool = make_pool(meta=3, nodes=2)
    pool.wait_healthy()
    path = f"{BINARY.parent}:{os.environ['PATH']}"
    pod = {"PATH": path, "KVTARN_NAME": "meta-a", "KVTARN_ADDRESS": pool.address}
    ran = subprocess.run(["sh", "-c", hook], env=pod, capture_output=True, text=True, timeout=200)
    assert (ran.returncode, ran.stdout) == (0, "Yes, meta-a may restart now.\n"), ran.stderr
