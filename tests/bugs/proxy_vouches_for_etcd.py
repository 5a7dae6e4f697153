"""Behind etcd's own HTTP proxy, a second restore still counts the first one's payments.

`etcd --proxy=on` passes /v3 on, but answers /metrics itself. So a receipt names the proxy's process, which
outlasts the restore. The steps are those of `old_payment_counts_again unseen`. Passes if no removed key is
read, when the Removes are repeated unless the status says that they need not be. With `control`, there is no
proxy.
"""

import json
import subprocess
import sys
import tempfile
import time
from typing import Any

import kvtarn
from harness import missing, run, save, start, wait_until
from verdict import verdict

ETCD, PROXY, META = "127.0.0.1:2379", "127.0.0.1:2479", "127.0.0.1:7001"
PEER = "default=http://localhost:2380"
URLS = ETCD if "control" in sys.argv else PROXY
ADDRESS = f"--address={META}"
QUIET: dict[str, Any] = dict(stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
folder = tempfile.mkdtemp()


def etcdctl(*words: str) -> bool:
    return subprocess.run(["etcdctl", f"--endpoints={ETCD}", *words], check=False, **QUIET).returncode == 0


def start_etcd(name: str, *flags: str) -> subprocess.Popen[Any]:
    process = subprocess.Popen(["etcd", f"--data-dir={folder}/{name}", *flags], **QUIET)
    wait_until(lambda: etcdctl("get", "anything"), "etcd")
    return process


def restore(old: subprocess.Popen[Any]) -> subprocess.Popen[Any]:
    old.kill()
    old.wait()
    assert etcdctl("snapshot", "restore", f"{folder}/backup", f"--data-dir={folder}/after-{old.pid}")
    return start_etcd(f"after-{old.pid}")


def status() -> Any:
    return json.loads(run("status", "--json", ADDRESS, code=None).stdout or "{}")


def serves(nodes: int) -> bool:
    now = status()
    return bool(now.get("ready")) and sum(not node["unattached_shards"] for node in now["nodes"]) >= nodes


def start_meta() -> subprocess.Popen[str]:
    return start("meta", "--name=m", f"--listen={META}", "--replicas=1", f"--etcd={URLS}", **QUIET)


def start_node() -> subprocess.Popen[str]:
    drive = ["--memory=128MiB", "--ssd=256MiB", f"--dir={folder}/n"]
    return start("node", "--name=n", "--listen=127.0.0.1:7101", ADDRESS, *drive, **QUIET)


etcd = start_etcd("first")
if URLS == PROXY:
    start_etcd("proxy", "--proxy=on", f"--listen-client-urls=http://{PROXY}", f"--initial-cluster={PEER}")
node, meta = start_node(), start_meta()
wait_until(lambda: serves(1), "the pool")
client = kvtarn.Client(META, timeout=20)
removed, kept = save(client, "removed", 32, 4096), save(client, "kept", 32, 4096)
assert etcdctl("snapshot", "save", f"{folder}/backup")
run("quota", "other/*", "4MiB", ADDRESS)
etcd = restore(etcd)
meta.wait(60)
assert etcdctl("snapshot", "save", f"{folder}/backup")
node.terminate()
node.wait()
run("recover", f"--etcd={URLS}")
meta = start_meta()
wait_until(lambda: serves(0), "the pool")
run("release", ADDRESS)
assert all(map(client.remove, removed))

meta.kill()
meta.wait()
restore(etcd)
wait_until(lambda: run("recover", f"--etcd={URLS}", code=None).returncode == 0, "the second recovery")
start_meta()
wait_until(lambda: status().get("hold"), "the metadata server")
start_node()
wait_until(lambda: serves(1), "the node")
time.sleep(3)
given_back = "Repeat each Remove" not in " ".join(status()["problems"])
if not given_back:
    assert all(map(client.remove, removed))
run("release", ADDRESS)
wait_until(lambda: not missing(client, kept), "the release")
back = len(removed) - len(missing(client, removed))
verdict(back or given_back, f"{back} of {len(removed)} removed keys are read again")
