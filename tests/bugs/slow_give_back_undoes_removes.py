"""A server takes up to a minute to write its Removes back to a restored etcd, where the guide allows 10 s.

Meanwhile it logs nothing, ignores SIGTERM, and gives `kvtarn recover` no sign of life, so that does not
refuse. An operator who makes sure that it has stopped, as step 5 says, cuts the writing short. The server has
logged no failure, so docs/operations.md says that nothing need be repeated before `kvtarn release`. Passes if
no removed key is then read, or if the server has logged that Removes must be repeated. With `control`, the
operator waits until the server exits. The long namespace only makes fewer Removes do.
"""

import contextlib
import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import kvtarn
from harness import run, start, wait_until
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
start("node", "--name=n", "--listen=127.0.0.1:7101", ADDRESS, "--memory=64MiB", stderr=other_log)
meta = start_meta()
client = kvtarn.Client(META, "chat/" + "m" * 495, timeout=20)
keys = kvtarn.group_keys(kvtarn.chunk_keys(range(10_000), chunk_tokens=1))
assert all(result.value == "stored" for result in client.publish(keys, keys))
etcdctl("snapshot", "save", folder / "backup")
removed = [key for i, key in enumerate(keys) if i % 16]
assert all(map(client.remove, removed))

etcd.kill()  # Step 1.
etcd.wait()
etcdctl("snapshot", "restore", folder / "backup", f"--data-dir={folder / 'second'}")  # Step 3.
start_etcd("second")
etcdctl("--dial-timeout=30s", "--command-timeout=30s", "get", "anything")
began = time.monotonic()
time.sleep(10)  # Step 4.
meta.terminate()  # Step 5.
with contextlib.suppress(subprocess.TimeoutExpired):
    meta.wait(None if "control" in sys.argv else 2)
recovered = run("recover", ETCD, code=None).returncode == 0
ran_on, took = meta.poll() is None, time.monotonic() - began
meta.kill()
meta.wait()
if not recovered:
    run("recover", ETCD)
warned = any(words in (folder / "meta.log").read_text() for words in ("could not give", "repeat"))
start_meta()  # Step 6.
run("release", ADDRESS)  # Step 7.

assert all(client.get(key) == key for key in keys[::16])
back = sum(client.get(key) is not None for key in removed)
verdict(
    (back and not warned) or (recovered and ran_on),
    f"{back} of {len(removed)} removed keys are read again, with {'a' if warned else 'no'} warning; after "
    f"{took:.0f} s `recover` had {'succeeded' if recovered else 'refused'}, "
    f"and the server {'still ran' if ran_on else 'had exited'}",
)
