"""The chart's meta.sh takes a SIGTERM that is sent to the server itself for a retirement.

Passes if only `kvtarn retire` leaves the file that keeps the container's next start from running a server.
"""

import os
import signal
import subprocess
import tempfile
from pathlib import Path

from harness import BINARY, wait_until
from lib import new_pool
from verdict import verdict

pool, retired = new_pool(nodes=2), Path(tempfile.mkdtemp(), "retired")
env = os.environ | {"PATH": f"{os.path.dirname(BINARY)}:{os.environ['PATH']}", "KVTARN_NAME": "pod"}
env |= {"KVTARN_ETCD": f"http://{pool.servers('etcd')[0].listen}", "KVTARN_LISTEN": "127.0.0.1:7555"}


def start() -> subprocess.Popen[bytes]:
    container = subprocess.Popen(["sh", "deploy/helm/kvtarn/files/meta.sh", retired], env=env)
    wait_until(lambda: [one["up"] for one in pool.status()["meta"]] == [True, True], "it to join")
    return container


container = start()
children = Path(f"/proc/{container.pid}/task/{container.pid}/children").read_text().split()
os.kill(int(children[0]) if children else container.pid, signal.SIGTERM)
assert container.wait() == 0
if retired.exists():
    verdict(True, "SIGTERM was taken for a retirement")
container = start()
pool.run("retire", "pod")
assert container.wait() == 0
verdict(not retired.exists(), f"after its retirement, the file exists: {retired.exists()}")
