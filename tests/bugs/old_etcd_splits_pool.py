"""A metadata server that restarts on the pool's former etcd still confirms Removes that remove nothing.

The pool was made anew on another etcd, with the same names and addresses. m0 then restarts with its old
--etcd. That record lists all three addresses, so nodes that start take it for the pool that they mean, and
once it has one, so do clients. Passes if no key is read after its Remove, and every new node joins the real
pool. With `control`, the wrong etcd is an empty one. With `alias`, callers are given only the two sound
servers, by host name; it passes if a new client reads and a new node joins.
"""

import json
import subprocess
import sys
import tempfile
import time
from typing import Any

import kvtarn
from harness import KIB, missing, run, save, start, wait_until
from verdict import verdict

METAS = [f"127.0.0.1:{7001 + i}" for i in range(3)]
ADDRESS, NULL, folder = ",".join(METAS), subprocess.DEVNULL, tempfile.mkdtemp()


def start_etcd(port: int) -> str:
    url = f"http://127.0.0.1:{port}"
    urls = [f"--listen-client-urls={url}", f"--advertise-client-urls={url}", f"--listen-peer-urls={url}0"]
    subprocess.Popen(["etcd", f"--data-dir={folder}/{port}", *urls], stdout=NULL, stderr=NULL)
    return url


def start_meta(i: int, etcd: str) -> subprocess.Popen[str]:
    return start("meta", f"--name=m{i}", f"--listen={METAS[i]}", f"--etcd={etcd}", stderr=NULL)


def start_node(i: int, address: str) -> None:
    flags = f"--listen=127.0.0.1:{7100 + i}", f"--address={address}", "--memory=16MiB"
    start("node", f"--name=n{i}", *flags, stderr=NULL)


def status(address: str) -> dict[str, Any]:
    return dict(json.loads(run("status", "--json", f"--address={address}", code=None).stdout or "{}"))


def real_nodes() -> int:
    return sum(n["up"] and not n["unattached_shards"] for n in status(METAS[1]).get("nodes", ()))


def stop(server: subprocess.Popen[str]) -> None:
    server.terminate()
    server.wait()


old, new = start_etcd(2379), start_etcd(2479)
if "control" not in sys.argv:
    metas = [start_meta(i, old) for i in range(3)]
    wait_until(lambda: sum(m["up"] for m in status(METAS[0]).get("meta", ())) == 3, "the former pool")
    time.sleep(2)
    for meta in metas:
        meta.kill()
        meta.wait()
metas = [start_meta(i, new) for i in range(3)]
for i in range(3):
    start_node(i, ADDRESS)
wait_until(lambda: real_nodes() == 3 and not status(ADDRESS)["problems"], "a healthy pool")
reader = kvtarn.Client(ADDRESS)
objects = save(reader, "k", 24, KIB)

stop(metas[0])
start_meta(0, old)
time.sleep(5)
address = "localhost:7002,localhost:7003" if "alias" in sys.argv else ADDRESS
for i in range(3, 11):
    start_node(i, address)
time.sleep(20)
assert not missing(reader, objects)
print(run("status", f"--address={address}", code=None).stdout)
joined = real_nodes() - 3
if "alias" in sys.argv:
    lost = missing(kvtarn.Client(address, timeout=0.3), objects)
    verdict(lost or joined < 8, f"{joined} of 8 nodes joined; a new client lacks {len(lost)} of 24")
where = f"--address={address}", "--timeout=2s"
confirmed = [key for key in objects if run("remove", *where, key, code=None).returncode == 0]
read = sum(reader.get(key) is not None for key in confirmed)
more = save(reader, "more", 24, KIB)
left = 24 - len(missing(reader, more)) if run("clear", *where, "default", code=None).returncode == 0 else 0
verdict(
    read or left or joined < 8,
    f"{joined} of 8 nodes joined; {read} of {len(confirmed)} keys read after a Remove, {left} after a Clear",
)
