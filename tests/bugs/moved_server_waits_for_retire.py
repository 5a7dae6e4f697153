"""A pool stays down if its only metadata server stops with SIGTERM and returns on another address.

Passes if the pool is ready within 20 s. With `advice`, it passes if `status` names the command that ends
the wait, and that command does.
"""

import json
import subprocess
import sys
import tempfile
import time

from harness import run, start, wait_until
from verdict import verdict

OLD, NEW, NULL = "127.0.0.1:7001", "127.0.0.1:7002", subprocess.DEVNULL


def start_meta(address: str) -> subprocess.Popen[str]:
    return start("meta", "--name=m", f"--listen={address}", "--etcd=127.0.0.1:2379", stderr=NULL)


def is_ready(address: str) -> bool:
    return bool(run("status", f"--address={address}", code=None).returncode == 0)


def problems() -> str:
    answer = run("status", "--json", f"--address={NEW}", code=None).stdout
    return " ".join(json.loads(answer or "{}").get("problems", ()))


subprocess.Popen(["etcd", f"--data-dir={tempfile.mkdtemp()}/etcd"], stdout=NULL, stderr=NULL)
meta = start_meta(OLD)
wait_until(lambda: is_ready(OLD), "a pool")
meta.terminate()
meta.wait()
start_meta(NEW)
if "advice" in sys.argv:
    wait_until(lambda: f"m@{OLD}: not answering" in problems(), "the old server to lose its name")
    said = problems()
    run("retire", f"m@{OLD}", "--dead", f"--address={NEW}")
    wait_until(lambda: is_ready(NEW), "the rebuild")
    verdict("--dead" not in said, said)
time.sleep(20)
verdict(not is_ready(NEW), f"the problems are: {problems()}")
