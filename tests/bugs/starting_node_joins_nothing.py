"""A node whose choice of pool changes while it prepares its memory never joins any pool.

The node has kept memory. Its one address leads to another pool, until it has begun to make room for that one.
A server of its own pool then takes the address. Passes if it is attached to some pool 45 s later, with all
its objects if that is its own. With `control` it is given its own pool's addresses.

With `long` it is given all three, and its own servers are paused until it has said that it cannot tell which
pool is meant, or for 30 s. It must then join its own.
"""

import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

import kvtarn
from harness import KIB, missing, pause, run, save, start, wait_until
from verdict import verdict

NULL, folder = subprocess.DEVNULL, Path(tempfile.mkdtemp())
OWN, OTHER = "127.0.0.1:7001,127.0.0.1:7002", "127.0.0.1:7003"


def start_etcd(port: int) -> str:
    url = f"http://127.0.0.1:{port}"
    urls = [f"--listen-client-urls={url}", f"--advertise-client-urls={url}", f"--listen-peer-urls={url}0"]
    subprocess.Popen(["etcd", f"--data-dir={folder}/{port}", *urls], stdout=NULL, stderr=NULL)
    return url


def start_meta(i: int, etcd: str) -> subprocess.Popen[str]:
    flags = f"--listen=127.0.0.1:{7001 + i}", f"--etcd={etcd}", "--replicas=1"
    return start("meta", f"--name=m{i}", *flags, stderr=NULL)


def start_node(i: int, address: str, memory: str) -> subprocess.Popen[str]:
    flags = f"--listen=127.0.0.1:{7100 + i}", f"--address={address}", f"--memory-dir={folder}/image{i}"
    with (folder / f"log{i}").open("w") as log:
        return start("node", f"--name=n{i}", f"--memory={memory}", *flags, stderr=log)


def status(address: str) -> dict[str, Any]:
    return dict(json.loads(run("status", "--json", f"--address={address}", code=None).stdout or "{}"))


def is_attached(name: str, address: str) -> bool:
    said = status(address)
    nodes = said.get("nodes", ())
    return bool(said.get("ready")) and any(
        n["name"] == name and n["up"] and not n["unattached_shards"] for n in nodes
    )


own_etcd, other_etcd = start_etcd(2379), start_etcd(2479)
metas = [start_meta(i, own_etcd) for i in range(2)]
stranger = start_meta(2, other_etcd)
node = start_node(0, OWN, "2GiB")
start_node(1, OTHER, "16MiB")
wait_until(lambda: is_attached("n0", OWN) and is_attached("n1", OTHER), "both pools")
objects = save(kvtarn.Client(OWN), "k", 10, KIB)
node.terminate()
node.wait()


def await_log(line: str) -> None:
    end = time.monotonic() + 30
    while line not in (folder / "log0").read_text() and time.monotonic() < end:
        time.sleep(0.001)


if "control" in sys.argv:
    start_node(0, OWN, "2GiB")
elif "long" in sys.argv:
    for meta in metas:
        pause(meta.pid)
    start_node(0, f"{OWN},{OTHER}", "2GiB")
    await_log("cannot tell which pool")
    for meta in metas:
        meta.send_signal(signal.SIGCONT)
else:
    os.sched_setscheduler(
        0, os.SCHED_FIFO | os.SCHED_RESET_ON_FORK, os.sched_param(1)
    )  # So as to be in time.
    node = start_node(0, OTHER, "2GiB")
    await_log("putting it back")
    pause(node.pid)
    os.sched_setscheduler(0, os.SCHED_OTHER, os.sched_param(0))
    stranger.kill()
    stranger.wait()
    start_meta(2, own_etcd)
    node.send_signal(signal.SIGCONT)
end = time.monotonic() + 45
while not (joined := [each for each in (OWN, OTHER) if is_attached("n0", each)]) and time.monotonic() < end:
    assert "long" in sys.argv or "restart this node" not in (folder / "log0").read_text(), (
        "it was paused too late"
    )
    time.sleep(0.5)
print((folder / "log0").read_text(), *(status(each)["problems"] for each in (OWN, OTHER)), sep="\n")
lost = missing(kvtarn.Client(OWN), objects) if OWN in joined else []
strayed = "long" in sys.argv and joined != [OWN]
verdict(
    not joined or lost or strayed, f"it has joined {joined or 'no pool'}, and lost {len(lost)} of 10 objects"
)
