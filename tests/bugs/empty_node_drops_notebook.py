"""A node with no SSD and no object kept no memory when it stopped, and so forgot its notebook.

A Clear empties nodes, so it could leave no witness of itself. Here the node that has the key is stopped
before etcd's disk is copied, and an empty one sees the Clear. Passes if the older disk causes a hold, and the
key is not read. With `control`, the witness has an object of another namespace.
"""

import json
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from typing import Any

import kvtarn
from harness import run, start, wait_until
from verdict import verdict

ETCD, META = "127.0.0.1:2379", "127.0.0.1:7001"
QUIET: dict[str, Any] = dict(stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
folder = tempfile.mkdtemp()


def status() -> Any:
    return json.loads(run("status", "--json", f"--address={META}", code=None).stdout or "{}")


def start_metadata(disk: str) -> list[subprocess.Popen[Any]]:
    return [
        subprocess.Popen(["etcd", f"--data-dir={folder}/{disk}"], **QUIET),
        start("meta", "--name=m", f"--listen={META}", "--replicas=1", f"--etcd={ETCD}", **QUIET),
    ]


def start_node(name: str, port: int) -> subprocess.Popen[str]:
    flags = f"--listen=127.0.0.1:{port}", f"--address={META}", f"--memory-dir={folder}/{name}"
    return start("node", f"--name={name}", "--memory=16MiB", *flags, **QUIET)


def await_node(name: str) -> None:
    def is_attached() -> bool:
        nodes = status().get("nodes", ())
        return any(node["name"] == name and node["up"] and not node["unattached_shards"] for node in nodes)

    wait_until(lambda: is_attached() and status().get("ready"), name, 120)


def stop(node: subprocess.Popen[str]) -> None:
    node.terminate()
    assert node.wait() == 0


etcd, meta = start_metadata("first")
holder = start_node("holder", 7101)
await_node("holder")
client = kvtarn.Client(META, timeout=60)
assert client.put("key", b"cleared").value == "stored"
stop(holder)
etcd.send_signal(signal.SIGSTOP)
shutil.copytree(f"{folder}/first", f"{folder}/second")
etcd.send_signal(signal.SIGCONT)
assert client.clear()
witness = start_node("witness", 7102)
await_node("witness")
if "control" in sys.argv:
    assert kvtarn.Client(META, "another", timeout=60).put("key", b"kept").value == "stored"
time.sleep(1)
stop(witness)
for server in meta, etcd:
    server.kill()
    server.wait()

start_metadata("second")
start_node("witness", 7102)
start_node("holder", 7101)
await_node("witness")
await_node("holder")
found, held = kvtarn.Client(META, timeout=60).get("key"), status()["hold"]
verdict(found or not held, f"the cleared key reads as {found!r}, and there is {'a' if held else 'no'} hold")
