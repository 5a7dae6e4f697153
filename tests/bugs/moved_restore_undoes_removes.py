"""A recovery by the book undoes confirmed Removes if the restored etcd has its old name at a new address.

That is so on a new machine, and for every pod. The metadata servers still dial the old address in the ten
seconds of step 4, so they give nothing back. At step 5 they exit with 0, and log nothing of it. They have run
without a break, so docs/operations.md says that nothing need be repeated before `kvtarn release`. Passes if
no removed key is then read, or if a server has logged that Removes must be repeated. With `control`, etcd
comes back at its old address.
"""

import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import kvtarn
from harness import KIB, payload, run, start, wait_until
from verdict import verdict

ETCD, METAS = "http://etcd.test:2379", ["127.0.0.1:7001", "127.0.0.1:7002", "127.0.0.1:7003"]
ADDRESS = "--address=" + ",".join(METAS)
folder = Path(tempfile.mkdtemp())
log, other_log = open(folder / "meta.log", "a"), open(folder / "other.log", "a")  # noqa: SIM115
(folder / "hosts").touch()
subprocess.run(["mount", "--bind", folder / "hosts", "/etc/hosts"], check=True)


def start_etcd(host: str, data: str) -> subprocess.Popen[bytes]:
    (folder / "hosts").write_text(f"127.0.0.1 localhost\n{host} etcd.test\n")
    urls = [f"--listen-client-urls=http://{host}:2379", f"--advertise-client-urls={ETCD}"]
    return subprocess.Popen(["etcd", f"--data-dir={folder / data}", *urls], stderr=other_log)


def etcdctl(*words: object) -> None:
    subprocess.run(["etcdctl", f"--endpoints={ETCD}", *map(str, words)], check=True, capture_output=True)


def start_metas() -> list[subprocess.Popen[str]]:
    metas = [start("meta", f"--name=m{a[-1]}", f"--listen={a}", f"--etcd={ETCD}", stderr=log) for a in METAS]
    wait_until(serves, "the pool")
    return metas


def serves() -> bool:
    status = json.loads(run("status", "--json", ADDRESS, code=None).stdout or "{}")
    return bool(status.get("ready")) and sum(not n["unattached_shards"] for n in status["nodes"]) == 2


etcd = start_etcd("127.0.0.2", "first")
for port in (7101, 7102):
    start(
        "node", f"--name=n{port}", f"--listen=127.0.0.1:{port}", ADDRESS, "--memory=64MiB", stderr=other_log
    )
metas = start_metas()
client = kvtarn.Client(",".join(METAS), timeout=20)
keys = kvtarn.group_keys(kvtarn.chunk_keys(range(64), chunk_tokens=1))
assert all(result.value == "stored" for result in client.publish(keys, [payload(k.hex(), KIB) for k in keys]))
etcdctl("snapshot", "save", folder / "backup")
removed, kept = keys[1::2], keys[::2]
assert all(map(client.remove, removed))
time.sleep(1)

etcd.kill()  # Step 1.
etcd.wait()
etcdctl("snapshot", "restore", folder / "backup", f"--data-dir={folder / 'second'}")  # Step 3.
start_etcd("127.0.0.2" if "control" in sys.argv else "127.0.0.3", "second")
etcdctl("--dial-timeout=30s", "--command-timeout=30s", "get", "anything")
time.sleep(10)  # Step 4.
for meta in metas:  # Step 5.
    meta.terminate()
codes = [meta.wait() for meta in metas]
run("recover", f"--etcd={ETCD}")
warned = any(words in (folder / "meta.log").read_text() for words in ("could not give", "repeat"))
start_metas()  # Step 6.
run("release", ADDRESS)  # Step 7.

assert all(client.get(key) for key in kept)
back = sum(client.get(key) is not None for key in removed)
verdict(
    back and not warned,
    f"{back} of {len(removed)} removed keys are read again; the servers exited with {codes}, "
    f"and {'one' if warned else 'none'} logged that it could not give everything back",
)
