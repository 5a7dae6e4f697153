"""Removed quotas come back in a recovery, if over 128 were removed and one of the last was then set again.

The record then lists 127 removals, and so is taken to have forgotten none. Passes if only the quota that was
set again is left. With `control`, a new pattern is set instead.
"""

import json
import subprocess
import sys
import tempfile
import time
from typing import Any

import kvtarn
from harness import MIB, missing, run, save, start, wait_until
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
start_node(0)
meta = start_meta()
wait_until(serves, "the pool")
patterns = [f"t{i}/*" for i in range(140)]
for pattern in patterns:
    run("quota", pattern, "4MiB", ADDRESS)
etcdctl("snapshot", "save", f"{folder}/backup")
for pattern in patterns:
    run("quota", pattern, "--remove", ADDRESS)
run("quota", "new/*" if control else patterns[-1], "8MiB", ADDRESS)
client = kvtarn.Client(META, "t0/model", timeout=20)
assert client.clear()  # Without this, the old limit would count only later Puts.
objects = save(client, "k", 40, MIB)

restore(etcd)
meta.wait(60)
run("recover", f"--etcd={ETCD}")
start_meta()
wait_until(serves, "the pool")
time.sleep(2)
run("release", ADDRESS)
back = len(json.loads(run("quota", "--json", ADDRESS).stdout)) - 1
lost = len(missing(client, objects))
verdict(back or lost, f"{back} removed quotas are back, and a tenant has lost {lost} of its 40 objects")
