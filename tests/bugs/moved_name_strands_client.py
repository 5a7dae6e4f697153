"""A client that is still choosing its pool never learns a name's new addresses, and so stays cut off.

Three metadata servers share a name, and all stop. The first returns with a wrong --etcd, and a new client
rightly refuses it. The other two then return at new addresses, as pods do. Passes if that client reads
within 30 s of a newer one. With `control`, they return at their old addresses.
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

NAME, NULL = "meta.pool.test", subprocess.DEVNULL
ADDRESS, ips = f"{NAME}:7001", ["127.0.0.11", "127.0.0.12", "127.0.0.13"]
folder = Path(tempfile.mkdtemp())


def publish_names() -> None:
    lines = [f"{ip} m{i}.pool.test\n{ip} {NAME}\n" for i, ip in enumerate(ips)]
    (folder / "hosts").write_text("127.0.0.1 localhost\n" + "".join(lines))


def start_etcd(port: int) -> str:
    url = f"http://127.0.0.1:{port}"
    urls = [f"--listen-client-urls={url}", f"--advertise-client-urls={url}", f"--listen-peer-urls={url}0"]
    subprocess.Popen(["etcd", f"--data-dir={folder}/{port}", *urls], stdout=NULL, stderr=NULL)
    return f"--etcd={url}"


def start_meta(i: int, etcd: str) -> subprocess.Popen[str]:
    flags = f"--listen={ips[i]}:7001", f"--advertise=m{i}.pool.test:7001"
    return start("meta", f"--name=m{i}", *flags, etcd, stderr=NULL)


def status() -> dict[str, Any]:
    return dict(json.loads(run("status", "--json", "--address", ADDRESS, code=None).stdout or "{}"))


def is_healthy() -> bool:
    pool = status()
    return len(pool.get("nodes", ())) == 2 and len(pool["meta"]) == 3 and not pool["problems"]


publish_names()
subprocess.run(["mount", "--bind", folder / "hosts", "/etc/hosts"], check=True)
assert [entry[4][0] for entry in socket.getaddrinfo(NAME, 7001, type=socket.SOCK_STREAM)] == ips
own_etcd, wrong_etcd = start_etcd(2379), start_etcd(2479)
metas = [start_meta(i, own_etcd) for i in range(3)]
for i in range(2):
    where = f"--listen=127.0.0.1:{7100 + i}", f"--address={ADDRESS}"
    start("node", f"--name=n{i}", *where, "--memory=16MiB", stderr=NULL)
wait_until(is_healthy, "a healthy pool")
objects = save(kvtarn.Client(ADDRESS), "k", 1, KIB)

for meta in metas:
    meta.kill()
    meta.wait()
start_meta(0, wrong_etcd)
wait_until(lambda: status().get("ready"), "the stranger to serve")
client = kvtarn.Client(ADDRESS)
assert missing(client, objects)

if "control" not in sys.argv:
    ips[1:] = "127.0.0.14", "127.0.0.15"
    publish_names()
for i in (1, 2):
    start_meta(i, own_etcd)
wait_until(lambda: not missing(kvtarn.Client(ADDRESS), objects), "a newer client to read")
began = time.monotonic()
while (stranded := missing(client, objects)) and time.monotonic() < began + 30:
    time.sleep(0.2)
waited = time.monotonic() - began
verdict(stranded, f"the older client {'cannot read' if stranded else 'reads'} after {waited:.0f} s")
