"""Three metadata servers share a name, and the first two hang: `status` calls a serving pool down.

A tool gives a name one second, and each hung address takes half of one. Passes if `status` and `explain`
reach the pool by the name. `control` kills the two instead; `listed` gives the addresses as a list.
"""

import json
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import kvtarn
from harness import KIB, missing, pause, run, save, start, wait_until
from verdict import verdict

HOSTS, NAME = ["127.0.0.11", "127.0.0.12", "127.0.0.13"], "meta.pool.test"
LIST = ",".join(f"{host}:7001" for host in HOSTS)
address = LIST if "listed" in sys.argv else f"{NAME}:7001"
folder = Path(tempfile.mkdtemp())
(folder / "hosts").write_text("127.0.0.1 localhost\n" + "".join(f"{host} {NAME}\n" for host in HOSTS))
subprocess.run(["mount", "--bind", folder / "hosts", "/etc/hosts"], check=True)
resolved = [str(entry[4][0]) for entry in socket.getaddrinfo(NAME, 7001, type=socket.SOCK_STREAM)]
assert sorted(resolved) == HOSTS, "/etc/host.conf must say `multi on`"


def serve(role: str, name: str, listen: str, *flags: str) -> subprocess.Popen:
    return start(role, f"--name={name}", f"--listen={listen}", *flags, stderr=subprocess.DEVNULL)


def start_node(i: int) -> subprocess.Popen:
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

for host in resolved[:2]:
    metas[host].kill() if "control" in sys.argv else pause(metas[host].pid)
    time.sleep(4)
client = kvtarn.Client(address)
wait_until(lambda: not missing(client, objects), "a new client's read")
said = [run("status", "--address", address, code=None).stdout.splitlines()[0] for _ in range(3)]
explained = run("explain", "key", "--address", address, code=None)
verdict(
    all("DOWN" in line for line in said) or "pool is down" in explained.stderr,
    f"a new client reads; status: {said[-1]} explain: {explained.stderr.strip() or 'answers'}",
)
