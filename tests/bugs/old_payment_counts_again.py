"""After a second restore, the status says that all was given back because of the first one's payments.

The backup is taken just after step 4 of a first recovery. Later keys are removed while their node is down,
and etcd is recovered from that backup. The node returns after the release. Passes if no removed key is read,
when the Removes are repeated unless the status says that they need not be. With `control`, the backup is
taken after the first release. With `unseen`, the node stops just after the backup, and so sees nothing later,
and returns before the status is read.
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

ETCD, META = "127.0.0.1:2379", "127.0.0.1:7001"
ADDRESS = f"--address={META}"
QUIET: dict[str, Any] = dict(stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
folder, control = tempfile.mkdtemp(), "control" in sys.argv


def etcdctl(*words: str) -> None:
    subprocess.run(["etcdctl", f"--endpoints={ETCD}", "--dial-timeout=30s", *words], check=True, **QUIET)


def restore(old: subprocess.Popen[Any]) -> subprocess.Popen[Any]:
    old.kill()
    old.wait()
    data = f"--data-dir={folder}/after-{old.pid}"
    etcdctl("snapshot", "restore", f"{folder}/backup", data)
    return subprocess.Popen(["etcd", data], **QUIET)


def status() -> Any:
    return json.loads(run("status", "--json", ADDRESS, code=None).stdout or "{}")


def serves(nodes: int = 1) -> bool:
    now = status()
    return bool(now.get("ready")) and sum(not node["unattached_shards"] for node in now["nodes"]) >= nodes


def start_meta() -> subprocess.Popen[str]:
    return start("meta", "--name=m", f"--listen={META}", "--replicas=1", f"--etcd={ETCD}", **QUIET)


def start_node(i: int) -> subprocess.Popen[str]:
    drive = ["--memory=128MiB", "--ssd=256MiB", f"--dir={folder}/n{i}"]
    return start("node", f"--name=n{i}", f"--listen=127.0.0.1:710{i}", ADDRESS, *drive, **QUIET)


etcd = subprocess.Popen(["etcd", f"--data-dir={folder}/first"], **QUIET)
node, meta = start_node(0), start_meta()
wait_until(serves, "the pool")
client = kvtarn.Client(META, timeout=20)
removed, kept = save(client, "removed", 32, 4096), save(client, "kept", 32, 4096)
etcdctl("snapshot", "save", f"{folder}/backup")
run("quota", "other/*", "4MiB", ADDRESS)
etcd = restore(etcd)
meta.wait(60)
etcdctl("snapshot", "save", f"{folder}/backup")
if "unseen" in sys.argv:
    node.terminate()
    node.wait()
run("recover", f"--etcd={ETCD}")
meta = start_meta()
wait_until(lambda: serves(0 if "unseen" in sys.argv else 1), "the pool")
run("release", ADDRESS)
if control:
    etcdctl("snapshot", "save", f"{folder}/backup")
time.sleep(1)
node.terminate()
node.wait()
assert all(map(client.remove, removed))

meta.kill()
meta.wait()
restore(etcd)
run("recover", f"--etcd={ETCD}")
start_meta()
wait_until(lambda: status().get("hold"), "the metadata server")
if "unseen" in sys.argv:
    start_node(0)
time.sleep(15)
given_back = "Repeat each Remove" not in " ".join(status()["problems"])
print(status()["problems"])
if not given_back:
    assert all(map(client.remove, removed))
run("release", ADDRESS)
if "unseen" not in sys.argv:
    start_node(0)
wait_until(lambda: serves() and status()["objects"], "the node")
time.sleep(3)
print(status()["problems"], len(missing(client, kept)), "kept keys miss")
back = len(removed) - len(missing(client, removed))
verdict(back or given_back, f"{back} of {len(removed)} removed keys are read again")
