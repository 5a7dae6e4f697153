"""A server cannot give its Removes back if it has written one node's key twice since etcd's backup.

A node that was added and then given a rack label does that. Both writes go in one transaction, which etcd
refuses for its duplicate key, and the server tries the same batch until it gives up. It does log that. Passes
if the server gives everything back, so that no removed key is read after the release. With `control`, the
nodes have their labels from the start.
"""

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
    return start("meta", "--name=m", f"--listen={META}", "--replicas=1", ETCD, stderr=log)


def start_node(i: int, *flags: str) -> subprocess.Popen[str]:
    where = [f"--name=n{i}", f"--listen=127.0.0.1:710{i}", ADDRESS]
    node = start("node", *where, "--memory=16MiB", *flags, stderr=other_log)
    wait_until(lambda: serves(i), "the node")
    time.sleep(0.5)
    return node


def serves(nodes: int) -> bool:
    status = json.loads(run("status", "--json", ADDRESS, code=None).stdout or "{}")
    attached = sum(node["up"] and not node["unattached_shards"] for node in status.get("nodes", []))
    return bool(status.get("ready")) and attached == nodes


etcd, meta = start_etcd("first"), start_meta()
start_node(1)
client = kvtarn.Client(META, timeout=20)
keys = kvtarn.group_keys(kvtarn.chunk_keys(range(256), chunk_tokens=1))
assert all(result.value == "stored" for result in client.publish(keys, keys))
etcdctl("snapshot", "save", folder / "backup")
removed = keys[1::2]
assert all(map(client.remove, removed[:40]))
for i in (2, 3, 4):
    if "control" not in sys.argv:
        unlabelled = start_node(i)
        unlabelled.terminate()
        unlabelled.wait()
    start_node(i, f"--rack=r{i}")
assert all(map(client.remove, removed[40:]))
time.sleep(1)

etcd.kill()
etcd.wait()
etcdctl("snapshot", "restore", folder / "backup", f"--data-dir={folder / 'second'}")
start_etcd("second")
meta.wait(60)
gave_up = "could not give back" in (folder / "meta.log").read_text()
run("recover", ETCD)
start_meta()
wait_until(lambda: serves(4), "the pool")
run("release", ADDRESS)
back = sum(client.get(key) is not None for key in removed)
verdict(
    back or gave_up,
    f"the server {'gave up' if gave_up else 'gave everything back'}, "
    f"and {back} of {len(removed)} removed keys are read again",
)
