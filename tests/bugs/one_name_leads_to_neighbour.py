"""One metadata server gets a neighbouring pool's --etcd. Callers that know the pool by one name then act on
the neighbour: Removes are confirmed and remove nothing, a Clear empties the neighbour, and nodes join it.

Passes if no key is read after its Remove, the neighbour loses nothing, and gains no node. In `control`,
callers list the three addresses.
"""

import json
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

import kvtarn
from harness import KIB, missing, run, save, start, wait_until
from verdict import verdict

HOSTS, NAME, OTHER = ["127.0.0.11", "127.0.0.12", "127.0.0.13"], "meta.pool.test", "127.0.0.21:7001"
LIST, NULL = ",".join(f"{host}:7001" for host in HOSTS), subprocess.DEVNULL
address = LIST if "control" in sys.argv else f"{NAME}:7001"
folder = Path(tempfile.mkdtemp())
(folder / "hosts").write_text("127.0.0.1 localhost\n" + "".join(f"{host} {NAME}\n" for host in HOSTS))
subprocess.run(["mount", "--bind", folder / "hosts", "/etc/hosts"], check=True)
resolved = [str(entry[4][0]) for entry in socket.getaddrinfo(NAME, 7001, type=socket.SOCK_STREAM)]
assert sorted(resolved) == HOSTS, "/etc/host.conf must say `multi on`"


def start_etcd(port: int) -> str:
    url = f"http://127.0.0.1:{port}"
    urls = [f"--listen-client-urls={url}", f"--advertise-client-urls={url}", f"--listen-peer-urls={url}0"]
    subprocess.Popen(["etcd", f"--data-dir={folder}/{port}", *urls], stdout=NULL, stderr=NULL)
    return f"--etcd={url}"


def serve(role: str, name: str, listen: str, *flags: str) -> subprocess.Popen[str]:
    return start(role, f"--name={name}", f"--listen={listen}", *flags, stderr=NULL)


def start_node(i: int, seeds: str) -> subprocess.Popen[str]:
    return serve("node", f"n{i}", f"127.0.0.1:{7100 + i}", f"--address={seeds}", "--memory=32MiB")


def status(seeds: str) -> dict[str, Any]:
    return dict(json.loads(run("status", "--json", "--address", seeds, code=None).stdout or "{}"))


def serving_nodes(seeds: str) -> int:
    return sum(node["up"] and not node["unattached_shards"] for node in status(seeds).get("nodes", ()))


own_etcd, other_etcd = start_etcd(2379), start_etcd(2479)
metas = {host: serve("meta", host, f"{host}:7001", own_etcd) for host in HOSTS}
serve("meta", "other", OTHER, other_etcd)
nodes = [start_node(i, address if i < 2 else OTHER) for i in range(4)]
wait_until(lambda: all(serving_nodes(a) == 2 and not status(a)["problems"] for a in (LIST, OTHER)), "both")
reader, neighbour = kvtarn.Client(LIST), kvtarn.Client(OTHER)
ours, theirs = save(reader, "ours", 5, KIB), save(neighbour, "theirs", 5, KIB)

first = resolved[0]
metas[first].terminate()
metas[first].wait()
serve("meta", first, f"{first}:7001", other_etcd)
time.sleep(5)
assert not missing(reader, ours) and not missing(neighbour, theirs)
start_node(4, address)
where = f"--address={address}", "--timeout=3s"
confirmed = [key for key in ours if run("remove", *where, key, code=None).returncode == 0]
read = sum(reader.get(key) is not None for key in confirmed)
cleared = run("clear", *where, "default", code=None).returncode
time.sleep(3)
lost, strays = missing(neighbour, theirs), serving_nodes(OTHER) - 2
verdict(
    read or lost or strays,
    f"{read} of {len(confirmed)} keys are read after a confirmed Remove; `clear` exits with {cleared}; "
    f"the neighbour lost {len(lost)} of 5 objects, and gained {strays} nodes",
)
