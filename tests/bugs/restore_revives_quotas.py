"""A recovery by the book brings back removed quotas, if over 128 were removed since the backup.

The record keeps only the last 128 removals, and a give-back goes by that list. The server runs throughout,
and logs that it gave the quotas back, so docs/operations.md says that nothing need be repeated. Passes if no
quota is left after the release. With `control`, 128 are removed, and not 140.
"""

import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import kvtarn
from harness import MIB, missing, run, save, start, wait_until
from verdict import verdict

ETCD, META = "--etcd=http://127.0.0.1:2379", "127.0.0.1:7001"
ADDRESS = f"--address={META}"
folder = Path(tempfile.mkdtemp())
log, other_log = open(folder / "meta.log", "a"), open(folder / "other.log", "a")  # noqa: SIM115


def start_etcd(data: str) -> subprocess.Popen[bytes]:
    return subprocess.Popen(["etcd", f"--data-dir={folder / data}"], stderr=other_log)


def etcdctl(*words: object) -> None:
    subprocess.run(
        ["etcdctl", "--endpoints=127.0.0.1:2379", *map(str, words)], check=True, capture_output=True
    )


def start_meta() -> subprocess.Popen[str]:
    meta = start("meta", "--name=m", f"--listen={META}", "--replicas=1", ETCD, stderr=log)
    wait_until(serves, "the pool")
    return meta


def serves() -> bool:
    status = json.loads(run("status", "--json", ADDRESS, code=None).stdout or "{}")
    return bool(status.get("ready")) and any(not node["unattached_shards"] for node in status["nodes"])


etcd = start_etcd("first")
start("node", "--name=n", "--listen=127.0.0.1:7101", ADDRESS, "--memory=128MiB", stderr=other_log)
meta = start_meta()
patterns = [f"t{i}/*" for i in range(128 if "control" in sys.argv else 140)]
for pattern in patterns:
    run("quota", pattern, "4MiB", ADDRESS)
etcdctl("snapshot", "save", folder / "backup")
for pattern in patterns:
    run("quota", pattern, "--remove", ADDRESS)
client = kvtarn.Client(META, "t0/model", timeout=20)
assert client.clear()  # Without this, the old limit would count only later Puts.
objects = save(client, "k", 40, MIB)

etcd.kill()
etcd.wait()
etcdctl("snapshot", "restore", folder / "backup", f"--data-dir={folder / 'second'}")
start_etcd("second")
meta.wait(60)
assert "could not give" not in (folder / "meta.log").read_text()
run("recover", ETCD)
start_meta()
time.sleep(2)
run("release", ADDRESS)
back = len(json.loads(run("quota", "--json", ADDRESS).stdout))
lost = len(missing(client, objects))
verdict(back or lost, f"{back} removed quotas are back, and a tenant has lost {lost} of its 40 objects")
