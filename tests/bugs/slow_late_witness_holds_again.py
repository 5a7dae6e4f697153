"""A node that returns after the release holds the pool again, if its link stalls just after its first
heartbeat.

The hold had begun with facts, by `kvtarn recover` and another node's notebook. Passes if there is no second
hold. With `control`, the link does not stall.
"""

import json
import signal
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
early, late, meta = start_node(0), start_node(1), start_meta()
wait_until(lambda: serves(2), "the pool")
etcdctl("snapshot", "save", f"{folder}/backup")
run("quota", "other/*", "4MiB", ADDRESS)
time.sleep(2)
early.terminate()
early.wait()
for _ in range(6):  # Each pause begins an era.
    meta.send_signal(signal.SIGSTOP)
    time.sleep(2.2)
    meta.send_signal(signal.SIGCONT)
    time.sleep(1)
for server in (late, meta):
    server.terminate()
    server.wait()
restore(etcd)
run("recover", f"--etcd={ETCD}")
start_node(0)
meta = start_meta()
wait_until(serves, "the pool")
run("release", ADDRESS)
client = kvtarn.Client(META, timeout=20)
objects = save(client, "k", 40, 4096)

# The facts name the quota, so this stalls their connection from that packet on.
rule = ["INPUT", "-p", "tcp", "--dport=7001", "-m", "string", "--algo=bm", "--string=other/*", "-j", "DROP"]
if not control:
    subprocess.run(["iptables", "-A", *rule], check=True)
late = start_node(1)
time.sleep(4)
subprocess.run(["iptables", "-F"], check=True)
time.sleep(8)
hold, lost = status()["hold"], len(missing(client, objects))
verdict(hold or lost, f"there is {'a second' if hold else 'no'} hold, and {lost} of 40 new objects miss")
