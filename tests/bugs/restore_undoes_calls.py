"""A confirmed Clear, confirmed Removes and a quota are undone when etcd is restored from an earlier backup.

Passes if nothing that they took can be read, before `kvtarn release` or after, and a third namespace is then
whole. By default the only node is stopped while the calls are made, so nothing knows of them: the operator
runs `kvtarn recover`, and repeats them before the release.
With `silent` the node hears of them, and nobody runs `recover`. Only the Removes are repeated.
With `running` the metadata server runs through the restore. Nothing is repeated.
With `empty` etcd loses everything, and `recover` takes the pool from the node's SSD. Only the Removes are
repeated.
With `control` etcd keeps its disk, and the pool must open whole with no command.
"""

import json
import shutil
import subprocess
import sys
import tempfile
import time
from typing import Any

import kvtarn
from harness import KIB, missing, run, save, start, wait_until
from verdict import verdict

ETCD, META = "--etcd=http://127.0.0.1:2379", "127.0.0.1:7001"
ADDRESS = f"--address={META}"
QUIET: dict[str, Any] = dict(stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
way = sys.argv[1] if sys.argv[1:] else "recovered"
folder = tempfile.mkdtemp()


def start_etcd() -> subprocess.Popen:
    return subprocess.Popen(["etcd", f"--data-dir={folder}/etcd"], **QUIET)


def start_meta() -> subprocess.Popen:
    return start("meta", "--name=m", f"--listen={META}", "--replicas=1", ETCD, **QUIET)


def start_node() -> subprocess.Popen:
    ssd = [f"--dir={folder}/ssd", "--ssd=64MiB"] if way == "empty" else []
    return start("node", "--name=n", "--listen=127.0.0.1:7100", ADDRESS, "--memory=64MiB", *ssd, **QUIET)


def stop(*processes: subprocess.Popen) -> None:
    for process in processes:
        process.terminate()
        process.wait()


def serves() -> bool:
    status = json.loads(run("status", "--json", ADDRESS, code=None).stdout or "{}")
    return bool(status.get("ready")) and any(n["up"] and not n["unattached_shards"] for n in status["nodes"])


def readable() -> list[int]:
    return [20 - len(missing(*each)) for each in zip(clients, objects, strict=True)]


def clear_and_limit() -> None:
    assert clients[0].clear()
    run("quota", "limited/*", "1GiB", ADDRESS)


def remove() -> None:
    assert all(map(clients[1].remove, objects[1]))


etcd, meta, node = start_etcd(), start_meta(), start_node()
wait_until(serves, "the pool")
clients = [kvtarn.Client(META, name, timeout=20) for name in ("cleared", "removed", "kept")]
objects = [save(client, "k", 20, KIB) for client in clients]
stop(etcd)
shutil.copytree(f"{folder}/etcd", f"{folder}/backup")
etcd = start_etcd()
if way in ("recovered", "running"):
    stop(node)
clear_and_limit()
remove()
time.sleep(2)  # For a heartbeat's answer to reach the node's notebook, which nothing waits for.

stop(etcd)
if way != "running":
    stop(node, meta)
if way != "control":
    shutil.rmtree(f"{folder}/etcd")
if way not in ("control", "empty"):
    shutil.copytree(f"{folder}/backup", f"{folder}/etcd")
etcd = start_etcd()
meta.wait(timeout=60)
if way in ("recovered", "empty"):
    run("recover", ETCD, *[f"--from-ssd={folder}/ssd"] * (way == "empty"))
meta, node = start_meta(), start_node()
wait_until(serves, "the pool")
early = sum(readable()[:2])

if way == "recovered":
    clear_and_limit()
if way not in ("running", "control"):
    remove()
if way != "control" and not early:
    run("release", ADDRESS)
cleared, removed, kept = readable()
limited = "limited/*" in run("quota", ADDRESS).stdout
verdict(
    early or cleared or removed or kept < 20 or not limited,
    f"{early} of 40 cleared or removed objects can be read before the release, "
    f"and {cleared + removed} after it; {20 - kept} others are lost, "
    f"and the quota is {'kept' if limited else 'lost'}",
)
