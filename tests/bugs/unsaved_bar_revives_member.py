"""A grouped key gives its earlier bytes, if every metadata server dies before etcd has its bar.

Two keys are saved as a run. Their node is given up, and the first key is put again on another. The node
returns while etcd is down. Then the metadata servers and the younger object's node are killed. Passes if the
key misses after the rebuild. With `control`, each key was saved alone, so the earlier object was freed.
With `restarted`, the first node restarts too while the servers are down, and keeps its memory.
"""

import json
import signal
import subprocess
import sys
import tempfile
import time
from typing import Any

import kvtarn
from harness import run, start, wait_until
from verdict import verdict

METAS = ["127.0.0.1:7001", "127.0.0.1:7002", "127.0.0.1:7003"]
ADDRESS = "--address=" + ",".join(METAS)
QUIET: dict[str, Any] = dict(stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
folder = tempfile.mkdtemp()


def start_metadata() -> list[subprocess.Popen[Any]]:
    etcd = subprocess.Popen(["etcd", f"--data-dir={folder}"], **QUIET)
    flags = "--replicas=1", "--shards=1", "--etcd=127.0.0.1:2379"
    return [
        etcd,
        *(start("meta", f"--name=m{i}", f"--listen={at}", *flags, **QUIET) for i, at in enumerate(METAS)),
    ]


def start_node(i: int) -> subprocess.Popen[str]:
    flags = ADDRESS, "--memory=16MiB", f"--memory-dir={folder}-{i}"
    return start("node", f"--name=n{i}", f"--listen=127.0.0.1:{7101 + i}", *flags, **QUIET)


def add_node(i: int) -> subprocess.Popen[str]:
    def serves() -> object:
        now = json.loads(run("status", "--json", ADDRESS, code=None).stdout or "{}")
        in_sync = sum(meta.get("in_sync", 0) for meta in now.get("meta", []))
        attached = sum(not each["unattached_shards"] for each in now.get("nodes", []))
        return now.get("ready") and in_sync == len(METAS) and attached == i + 1

    node = start_node(i)
    wait_until(serves, "the node")
    return node


etcd, *metas = start_metadata()
early = add_node(0)
client = kvtarn.Client(",".join(METAS), timeout=30)
key, neighbour = kvtarn.group_keys(map(str, range(18)))[16:]


def has_neighbour() -> bool:
    return client.restore([neighbour], [bytearray(5)]).count == 1


for keys in [[key], [neighbour]] if "control" in sys.argv else [[key, neighbour]]:
    assert {each.value for each in client.publish(keys, [b"first"] * len(keys))} == {"stored"}
late = add_node(1)
early.send_signal(signal.SIGSTOP)
wait_until(lambda: client.probe([key]).stopped_by == "miss", "the node to be given up", 120)
assert client.put(key, b"later").value == "stored"
etcd.kill()
etcd.wait()
early.send_signal(signal.SIGCONT)
wait_until(has_neighbour, "the node's return")
assert client.get(key) == b"later"
time.sleep(3)  # For the node to free what it is told to.

for process in [*metas, late]:
    process.kill()
    process.wait()
if "restarted" in sys.argv:
    early.terminate()
    early.wait()
    start_node(0)
start_metadata()
wait_until(has_neighbour, "the rebuild", 120)
got = client.get(key)
verdict(got is not None, f"after the rebuild, the key gave {got!r}")
