"""Older copies of all etcd's disks undo a Remove, if nothing in reach knows of the loss.

That is a limit: etcd and the node then hold just what a power cut at the time of the copy would have left.
Passes if the removed key is not read. With `control`, the operator runs `kvtarn recover`, as the guide says.
"""

import json
import shutil
import signal
import subprocess
import sys
import tempfile
from typing import Any

import kvtarn
from harness import run, start, wait_until
from verdict import verdict

ETCD, META = "127.0.0.1:2379", "127.0.0.1:7001"
QUIET: dict[str, Any] = dict(stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
folder = tempfile.mkdtemp()


def etcdctl(*words: str) -> bool:
    return subprocess.run(["etcdctl", f"--endpoints={ETCD}", *words], check=False, **QUIET).returncode == 0


def start_etcd(name: str) -> subprocess.Popen[Any]:
    process = subprocess.Popen(["etcd", f"--data-dir={folder}/{name}"], **QUIET)
    wait_until(lambda: etcdctl("get", "anything"), "etcd")
    return process


def is_ready() -> bool:
    status = json.loads(run("status", "--json", f"--address={META}", code=None).stdout or "{}")
    return bool(status.get("ready")) and any(n["up"] and not n["unattached_shards"] for n in status["nodes"])


def start_pool() -> list[subprocess.Popen[str]]:
    node = ["--listen=127.0.0.1:7101", f"--address={META}", "--memory=16MiB", f"--memory-dir={folder}/memory"]
    meta = [f"--listen={META}", "--replicas=1", f"--etcd={ETCD}"]
    servers = [start("meta", "--name=m", *meta, **QUIET), start("node", "--name=n", *node, **QUIET)]
    wait_until(is_ready, "the pool")
    return servers


etcd = start_etcd("first")
meta, node = start_pool()
client = kvtarn.Client(META, timeout=30)
assert client.put("key", b"removed").value == "stored"
node.terminate()
assert node.wait() == 0
etcd.send_signal(signal.SIGSTOP)
shutil.copytree(f"{folder}/first", f"{folder}/second")
etcd.send_signal(signal.SIGCONT)
assert client.remove("key")
client.close()
for server in meta, etcd:
    server.kill()
    server.wait()

start_etcd("second")
if "control" in sys.argv:
    run("recover", f"--etcd={ETCD}")
start_pool()
found = kvtarn.Client(META, timeout=30).get("key")
verdict(found, f"the removed key reads as {found!r}")
