"""A Put that is confirmed after etcd has come back with an older disk loses to an earlier object of its key.

Objects are ordered by their leaders' epochs, of which etcd has lost the latest. Two nodes are away with earlier objects of the keys.
Passes if all 40 Puts are confirmed, and can be read after a recovery and a release. With the argument `control`, etcd keeps its disk.
With `same`, the lost history has one new leader, as the restored one will. With `recovery`, it has a `kvtarn recover`.
With `away`, the nodes that take the Puts are new, so that every node which knows of the lost history is away.
"""

import json
import shutil
import subprocess
import sys
import tempfile

import kvtarn
from harness import KIB, run, save, start, wait_until
from verdict import verdict

ETCD, META = "--etcd=http://127.0.0.1:2379", "127.0.0.1:7001"
quiet = dict(stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
folder = tempfile.mkdtemp()


def start_etcd():
    return subprocess.Popen(["etcd", f"--data-dir={folder}/etcd"], **quiet)


def start_meta():
    return start("meta", "--name=m", f"--listen={META}", "--shards=2", "--replicas=2", ETCD, **quiet)


def start_nodes(*numbers):
    flags = f"--address={META}", "--memory=16MiB", "--keep-memory=10m"
    return [start("node", f"--name=n{i}", f"--listen=127.0.0.1:{7100 + i}", *flags, **quiet) for i in numbers]


def stop(*processes):
    for process in processes:
        process.terminate()
        process.wait()


def status():
    return json.loads(run("status", "--json", f"--address={META}", code=None).stdout or "{}")


def serves(nodes):
    now = status()
    return now.get("ready") and sum(n["up"] and not n["unattached_shards"] for n in now["nodes"]) == nodes


etcd, meta = start_etcd(), start_meta()
wait_until(lambda: serves(0), "the pool")
stop(etcd)
shutil.copytree(f"{folder}/etcd", f"{folder}/backup")
etcd = start_etcd()
for _ in range(1 if {"same", "recovery"} & set(sys.argv) else 3):  # Each start is a new epoch.
    stop(meta)
    if "recovery" in sys.argv:
        run("recover", ETCD)
    meta = start_meta()
    wait_until(lambda: any(server["leads"] for server in status().get("meta", [])), "the server to lead")
away = start_nodes(0, 1)
wait_until(lambda: serves(2), "the pool")
with kvtarn.Client(META, timeout=20) as client:
    keys = list(save(client, "k", 40, KIB))
    stop(*away)
    staying = start_nodes(2, 3)
    wait_until(lambda: serves(2), "the other nodes")
    save(client, "other", 60, KIB)

stop(*staying, meta, etcd)
if "control" not in sys.argv:
    shutil.rmtree(f"{folder}/etcd")
    shutil.copytree(f"{folder}/backup", f"{folder}/etcd")
etcd, meta = start_etcd(), start_meta()
staying = start_nodes(4, 5) if "away" in sys.argv else start_nodes(2, 3)
wait_until(lambda: serves(2), "the pool to serve")
with kvtarn.Client(META, timeout=20) as client:
    stored = [key for key in keys if client.put(key, b"later").value == "stored"]

stop(meta)
run("recover", ETCD)
meta, away = start_meta(), start_nodes(0, 1)
wait_until(lambda: serves(4), "the whole pool")
run("release", f"--address={META}")
with kvtarn.Client(META, timeout=20) as client:
    lost = sum(client.get(key) != b"later" for key in stored)
verdict(
    lost or len(stored) < len(keys), f"{lost} of {len(stored)} confirmed Puts gave way to earlier objects"
)
