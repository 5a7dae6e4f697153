"""A metadata server with a wrong --etcd, which the others do not reach, passes for the pool with new callers.

It has no rival, so whoever hears it first takes it. Passes if no key is read after its Remove, the Removes
work, and new nodes join the real pool. With `control`, the server stays down.

`name`: callers know the servers by one name, under TLS with certificates that list no IP address.
`down`: the other two are dead meanwhile, so Removes may fail. Nodes start then only with `node`.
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

HOSTS, NAME = {f"127.0.0.1{i}": f"m{i}.pool.test" for i in (1, 2, 3)}, "meta.pool.test"
LIST, NULL, USER = ",".join(f"{host}:7001" for host in HOSTS.values()), subprocess.DEVNULL, 1234
address, down = f"{NAME}:7001" if "name" in sys.argv else LIST, "down" in sys.argv
folder = Path(tempfile.mkdtemp())
folder.chmod(0o755)
lines = [f"{ip} {name}\n" for ip, host in HOSTS.items() for name in (host, NAME)]
(folder / "hosts").write_text("127.0.0.1 localhost\n" + "".join(lines))


def sh(command: str) -> None:
    subprocess.run(command.split(), check=True, cwd=folder, stderr=NULL)


if "name" in sys.argv:
    subject = "-subj /CN=pool -addext subjectAltName=DNS:*.pool.test,DNS:localhost"
    sh(f"openssl req -x509 -newkey ed25519 -nodes {subject} -keyout tls.key -out tls.crt")
    sh("cp tls.crt ca.crt")
tls = {"KVTARN_TLS_DIR": str(folder), "KVTARN_TOKEN": "a-secret-of-this-test"} if "name" in sys.argv else {}
sh("chmod -R a+r .")
sh("mount --bind hosts /etc/hosts")
resolved = [str(entry[4][0]) for entry in socket.getaddrinfo(NAME, 7001, type=socket.SOCK_STREAM)]
assert sorted(resolved) == list(HOSTS), "/etc/host.conf must say `multi on`"
first, *others = resolved


def start_etcd(port: int) -> None:
    url = f"http://127.0.0.1:{port}"
    urls = [f"--listen-client-urls={url}", f"--advertise-client-urls={url}", f"--listen-peer-urls={url}0"]
    subprocess.Popen(["etcd", f"--data-dir={folder}/{port}", *urls], stdout=NULL, stderr=NULL)


def start_meta(ip: str, etcd: int, user: int = USER) -> subprocess.Popen[str]:
    flags = f"--listen={ip}:7001", f"--advertise={HOSTS[ip]}:7001", f"--etcd=http://127.0.0.1:{etcd}"
    return start("meta", f"--name={ip}", *flags, env=tls, stderr=NULL, user=user)


def start_node(i: int) -> None:
    flags = f"--listen=127.0.0.1:{7100 + i}", f"--advertise=localhost:{7100 + i}", f"--address={address}"
    start("node", f"--name=n{i}", *flags, "--memory=16MiB", env=tls, stderr=NULL)


def status(seeds: str) -> dict[str, Any]:
    return dict(json.loads(run("status", "--json", "--address", seeds, env=tls, code=None).stdout or "{}"))


def nodes_of(ip: str) -> int:
    return sum(n["up"] and not n["unattached_shards"] for n in status(f"{HOSTS[ip]}:7001").get("nodes", ()))


start_etcd(2379)
metas = {ip: start_meta(ip, 2379) for ip in HOSTS}
start_node(0)
start_node(1)
wait_until(lambda: nodes_of(first) == 2 and len(status(LIST)["meta"]) == 3, "every server")
wait_until(lambda: not status(LIST)["problems"], "a healthy pool")
reader = kvtarn.Client(address, token=tls.get("KVTARN_TOKEN"), tls_dir=tls.get("KVTARN_TLS_DIR"))
objects = save(reader, "k", 3 if down else 12, KIB)

for ip in resolved if down else [first]:
    metas[ip].kill()
    metas[ip].wait()
sh("ip rule add pref 10 lookup local")
sh("ip rule del pref 0")
sh(f"ip rule add pref 5 to {first} uidrange {USER}-{USER} prohibit")
if "control" not in sys.argv:
    start_meta(first, 2479, user=0)
serves = "control" not in sys.argv
if serves:
    start_etcd(2479)
    wait_until(lambda: status(f"{HOSTS[first]}:7001").get("ready"), "the stranger to serve")
time.sleep(2)
wait_until(lambda: down or not missing(reader, objects), "the pool to serve")

added = 0 if down and "node" not in sys.argv else 3
for i in range(added):
    start_node(2 + i)
# Until it has chosen, a node is listed by every server that it dials.
deadline = time.monotonic() + 30
while True:
    joined, strays = 0 if down else nodes_of(others[0]) - 2, nodes_of(first) if serves else 0
    if (strays == added if down else (joined, strays) == (added, 0)) or time.monotonic() > deadline:
        break
    time.sleep(0.2)

where = f"--address={address}", "--timeout=3s" if down else "--timeout=30s"
if down and added:
    time.sleep(10)
confirmed = [key for key in objects if run("remove", *where, key, env=tls, code=None).returncode == 0]
if down and run("clear", *where, "default", env=tls, code=None).returncode == 0:
    confirmed = list(objects)
if down:
    for ip in others:
        start_meta(ip, 2379)
    sh("ip rule del pref 5")
    start("meta", f"--name={first}", "--listen=127.0.0.1:7002", "--etcd=http://127.0.0.1:2379", stderr=NULL)
    wait_until(lambda: not missing(reader, objects), "the pool to serve again")
read = sum(reader.get(key) is not None for key in confirmed)
verdict(
    read or (not down and (strays or joined < added or len(confirmed) < len(objects))),
    f"{len(confirmed)} of {len(objects)} Removes are confirmed, and {read} of those keys are read; "
    f"of {added} new nodes, {joined} joined the pool and {strays} the stranger",
)
