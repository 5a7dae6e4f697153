"""Three metadata servers share a name, and the first has a wrong --etcd: nobody new reaches the pool.

Callers refuse the stranger's map, but keep their connection to it, and never try the name's other addresses.
Passes if a new client reads and a new node joins. In `control` the server stays down; `listed` gives the
addresses as a list.
"""

import json
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import kvtarn
from harness import KIB, missing, run, save, start, wait_until
from verdict import verdict

HOSTS, NAME = ["127.0.0.11", "127.0.0.12", "127.0.0.13"], "meta.pool.test"
LIST = ",".join(f"{host}:7001" for host in HOSTS)
address = LIST if "listed" in sys.argv else f"{NAME}:7001"
folder = Path(tempfile.mkdtemp())
(folder / "hosts").write_text("127.0.0.1 localhost\n" + "".join(f"{host} {NAME}\n" for host in HOSTS))
subprocess.run(["mount", "--bind", folder / "hosts", "/etc/hosts"], check=True)
resolved = [str(entry[4][0]) for entry in socket.getaddrinfo(NAME, 7001, type=socket.SOCK_STREAM)]
assert sorted(resolved) == HOSTS, "/etc/host.conf must say `multi on`"


def serve(role: str, name: str, listen: str, *flags: str) -> subprocess.Popen[str]:
    return start(role, f"--name={name}", f"--listen={listen}", *flags, stderr=subprocess.DEVNULL)


def start_node(i: int) -> subprocess.Popen[str]:
    return serve("node", f"n{i}", f"127.0.0.1:{7100 + i}", f"--address={address}", "--memory=32MiB")


def status() -> dict:
    return json.loads(run("status", "--json", "--address", LIST, code=None).stdout or "{}")


def serving_nodes() -> int:
    return sum(node["up"] and not node["unattached_shards"] for node in status().get("nodes", ()))


subprocess.Popen(["etcd", f"--data-dir={folder}/etcd"], stderr=subprocess.DEVNULL)
metas = {host: serve("meta", host, f"{host}:7001", "--etcd=http://127.0.0.1:2379") for host in HOSTS}
nodes = [start_node(i) for i in range(3)]
wait_until(lambda: serving_nodes() == 3 and not status()["problems"], "a healthy pool")
old_client = kvtarn.Client(address)
objects = save(old_client, "v", 1, 64 * KIB)

url, first = "http://127.0.0.1:2479", resolved[0]
urls = [f"--listen-client-urls={url}", f"--advertise-client-urls={url}", f"--listen-peer-urls={url}0"]
subprocess.Popen(["etcd", f"--data-dir={folder}/other", *urls], stderr=subprocess.DEVNULL)
metas[first].terminate()
metas[first].wait()
if "control" not in sys.argv:
    serve("meta", first, f"{first}:7001", f"--etcd={url}")
time.sleep(5)
client = kvtarn.Client(address)
start_node(3)
time.sleep(15)
assert not missing(old_client, objects)
lost, joined = missing(client, objects), serving_nodes() - 3
print(run("status", "--address", address, code=None).stdout)
verdict(lost or not joined, f"a new client lacks {len(lost)} of 1 objects, and {joined} of 1 nodes joined")
