"""A sound pool at the address of another pool's dead server takes no new client or node, and says healthy.

The other pool still dials that address, so this one has a rival for good. Callers that know it by a host
name, or also list a server that has left, then refuse its map. Passes if a new client reads, and a new node
joins. `stale` gives them the second kind of address. With `control`, the other pool has retired that server.
"""

import json
import subprocess
import sys
import time
from typing import Any

import kvtarn
from backed_up import METAS, BackedUpPool, kill
from harness import KIB, missing, run, save, start, wait_until
from verdict import verdict

NULL, URL, OWN = subprocess.DEVNULL, "http://127.0.0.1:2479", METAS["m0"]
address = f"{OWN},127.0.0.1:7999" if "stale" in sys.argv else "localhost:7001"
other = BackedUpPool()
kill(other.metas["m0"])
if "control" in sys.argv:
    time.sleep(2)
    run("retire", "m0", "--dead", f"--address={METAS['m1']}")


def start_node(i: int, seeds: str) -> subprocess.Popen[str]:
    return start("node", f"--name=b{i}", f"--listen=127.0.0.1:720{i}", f"--address={seeds}", "--memory=16MiB")


def status() -> dict[str, Any]:
    return dict(json.loads(run("status", "--json", f"--address={address}", code=None).stdout or "{}"))


def serving_nodes() -> int:
    return sum(node["up"] and not node["unattached_shards"] for node in status().get("nodes", ()))


urls = [f"--listen-client-urls={URL}", f"--advertise-client-urls={URL}", f"--listen-peer-urls={URL}0"]
subprocess.Popen(["etcd", f"--data-dir={other.folder}/own", *urls], stderr=NULL)
start("meta", "--name=b", f"--listen={OWN}", f"--etcd={URL}", stderr=NULL)
nodes = [start_node(i, OWN) for i in range(2)]
if "stale" in sys.argv:
    start("meta", "--name=leaves", "--listen=127.0.0.1:7999", f"--etcd={URL}", stderr=NULL)
    wait_until(lambda: serving_nodes() == 2 and not status()["problems"], "both servers")
    run("retire", "leaves", f"--address={address}")
wait_until(lambda: serving_nodes() == 2 and not status()["problems"], "a healthy pool")
objects = save(kvtarn.Client(OWN), "k", 3, KIB)
time.sleep(3)
lost, problems = missing(kvtarn.Client(address), objects), status()["problems"]
start_node(2, address)
time.sleep(10)
joined = serving_nodes() - 2
verdict(
    lost or not joined,
    f"a new client lacks {len(lost)} of 3; problems: {problems}; {joined} of 1 nodes joined",
)
