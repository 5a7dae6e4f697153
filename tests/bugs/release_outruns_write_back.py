"""A leader obeys a release before it has read the Removes that were written back, and its heir never does.

m0 is paused while etcd is restored, and pays last. m1 then cannot reach etcd, and hears of the payment and
the release from its peers. Passes if no removed key is read, either
then or after m1 has been restarted with a sound link. With `control`, m1 is never cut off.
"""

import json
import signal
import subprocess
import sys
import tempfile
import time
from typing import Any

import kvtarn
from harness import Valve, run, start, wait_until
from verdict import verdict

ETCD, METAS = "127.0.0.1:2379", ["127.0.0.1:7001", "127.0.0.1:7002", "127.0.0.1:7003"]
ADDRESS = "--address=" + ",".join(METAS)
QUIET: dict[str, Any] = dict(stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
folder = tempfile.mkdtemp()
links = [Valve(ETCD) for _ in METAS]


def etcdctl(*words: str) -> None:
    subprocess.run(["etcdctl", f"--endpoints={ETCD}", "--dial-timeout=30s", *words], check=True, **QUIET)


def status() -> Any:
    return json.loads(run("status", "--json", ADDRESS, code=None).stdout or "{}")


def serves() -> bool:
    now = status()
    if not now.get("ready") or sum(meta.get("in_sync", 0) > 0 for meta in now["meta"]) < len(METAS):
        return False
    return any(not node["unattached_shards"] for node in now["nodes"])


def start_meta(i: int) -> subprocess.Popen[str]:
    flags = [f"--name=m{i}", f"--listen={METAS[i]}", "--replicas=1", f"--etcd={links[i].address}"]
    return start("meta", *flags, **QUIET)


etcd = subprocess.Popen(["etcd", f"--data-dir={folder}/first"], **QUIET)
start("node", "--name=n", "--listen=127.0.0.1:7101", ADDRESS, "--memory=16MiB", **QUIET)
metas = [start_meta(i) for i in range(3)]
wait_until(lambda: serves() and not status()["problems"], "the pool")
wait_until(lambda: all(meta["leads"] > 15 for meta in status()["meta"]), "shards for each server")
client = kvtarn.Client(",".join(METAS), timeout=20)
keys = kvtarn.group_keys(kvtarn.chunk_keys(range(2048), chunk_tokens=1))
assert all(result.value == "stored" for result in client.publish(keys, keys))
etcdctl("snapshot", "save", f"{folder}/backup")
removed, kept = keys[1::2], keys[::2]
assert all(map(client.remove, removed))

etcd.kill()
etcd.wait()
metas[0].send_signal(signal.SIGSTOP)
etcdctl("snapshot", "restore", f"{folder}/backup", f"--data-dir={folder}/second")
subprocess.Popen(["etcd", f"--data-dir={folder}/second"], **QUIET)
for i in (1, 2):  # As a supervisor would.
    metas[i].wait(120)
    metas[i] = start_meta(i)
time.sleep(22)  # The rebuild.
assert status()["unfenced"] == ["m0"]
if "control" not in sys.argv:
    links[1].hold(sent=0)
metas[0].send_signal(signal.SIGCONT)
metas[0].wait(120)
metas[0] = start_meta(0)
wait_until(lambda: status().get("unfenced") == [], "the last write-back")
print(status()["problems"])
print(run("release", ADDRESS).stdout)
at_once = sum(client.get(key) is not None for key in removed)

metas[1].terminate()
metas[1].wait()
links[1] = Valve(ETCD)
start_meta(1)
wait_until(lambda: serves() and not status()["problems"], "a healthy pool")
time.sleep(10)
assert all(client.get(key) == key for key in kept)
later = sum(client.get(key) is not None for key in removed)
verdict(
    at_once or later,
    f"{at_once} of {len(removed)} removed keys are read after the release, and {later} in a healthy pool",
)
