"""A metadata server that cannot reach a restored etcd gives no Removes back, and nothing said so.

The guide took that silence for success, so the operator repeated nothing, and removed keys came back. Passes
if `recover` and the status say to repeat the Removes, and no removed key is read once they are. With
`control` nobody is cut off, and nothing is repeated, since every server writes its Removes back.
"""

import json
import subprocess
import sys
import tempfile
from typing import Any

import kvtarn
from harness import Valve, run, start, wait_until
from verdict import verdict

ETCD, METAS = "127.0.0.1:2379", ["127.0.0.1:7001", "127.0.0.1:7002", "127.0.0.1:7003"]
ADDRESS = "--address=" + ",".join(METAS)
QUIET: dict[str, Any] = dict(stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
folder, cut_off = tempfile.mkdtemp(), "control" not in sys.argv
links = [Valve(ETCD) for _ in METAS]


def etcdctl(*words: str) -> None:
    subprocess.run(["etcdctl", f"--endpoints={ETCD}", "--dial-timeout=30s", *words], check=True, **QUIET)


def status() -> Any:
    return json.loads(run("status", "--json", ADDRESS, code=None).stdout or "{}")


def serves() -> bool:
    now = status()
    if not now.get("ready") or sum(meta["in_sync"] > 0 for meta in now["meta"]) < len(METAS):
        return False
    return any(not node["unattached_shards"] for node in now["nodes"])


def start_metas() -> list[subprocess.Popen[str]]:
    metas = [
        start(
            "meta", f"--name=m{i}", f"--listen={METAS[i]}", "--replicas=1", f"--etcd={link.address}", **QUIET
        )
        for i, link in enumerate(links)
    ]
    wait_until(serves, "the pool")
    return metas


etcd = subprocess.Popen(["etcd", f"--data-dir={folder}/first"], **QUIET)
start("node", "--name=n", "--listen=127.0.0.1:7101", ADDRESS, "--memory=16MiB", **QUIET)
metas = start_metas()
client = kvtarn.Client(",".join(METAS), timeout=20)
keys = kvtarn.group_keys(kvtarn.chunk_keys(range(256), chunk_tokens=1))
assert all(result.value == "stored" for result in client.publish(keys, keys))
etcdctl("snapshot", "save", f"{folder}/backup")
removed, kept = keys[1::2], keys[::2]
assert all(map(client.remove, removed))

etcd.kill()
etcd.wait()
if cut_off:
    links[0].target = ("127.0.0.1", 2378)
etcdctl("snapshot", "restore", f"{folder}/backup", f"--data-dir={folder}/second")
subprocess.Popen(["etcd", f"--data-dir={folder}/second"], **QUIET)
for meta in metas[cut_off:]:
    meta.wait(120)
metas[0].terminate()
metas[0].wait()
advice = [run("recover", f"--etcd={ETCD}").stdout]
links[0].target = links[1].target
start_metas()
advice.append(" ".join(status()["problems"]))
if cut_off:
    assert all(map(client.remove, removed))
run("release", ADDRESS)

assert all(client.get(key) == key for key in kept)
back = sum(client.get(key) is not None for key in removed)
told = all("Repeat each Remove" in words for words in advice)
verdict(
    back or not told,
    f"{back} of {len(removed)} removed keys are read again; the operator was {'' if told else 'not '}warned",
)
