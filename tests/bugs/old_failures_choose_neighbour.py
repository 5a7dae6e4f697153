"""A caller that starts during a short outage takes the first pool to answer afterwards, and asks no others.

Of its three addresses, two are the pool's. The third is stale, and a neighbour's server has it now. Clients
and nodes start while the names do not resolve. Then all three resolve at one moment, and every server is
well. Passes if every Remove acts on the pool, and no node joins the neighbour. With `control`, the callers
start after the outage.

Servers must answer within 0.5 s, so this is run by hand. meant_pool_test.cc checks the same rule.
"""

import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

import kvtarn
from harness import KIB, missing, run, save, start, wait_until
from verdict import verdict

OTHER, OURS, NULL = "127.0.0.10", ["127.0.0.11", "127.0.0.12"], subprocess.DEVNULL
NAMES = {ip: f"m{i}.pool.test" for i, ip in enumerate([OTHER, *OURS])}
LIST, ADDRESS = (",".join(f"{host}:7001" for host in hosts) for hosts in (OURS, NAMES.values()))
CLIENTS, NODES = 30, 6
folder = Path(tempfile.mkdtemp())
for name, text in {"hosts": "127.0.0.1 localhost\n", "resolv.conf": "nameserver 127.0.0.1\n"}.items():
    (folder / name).write_text(text)
    subprocess.run(["mount", "--bind", folder / name, f"/etc/{name}"], check=True)


def end_outage() -> None:
    with open(folder / "hosts", "a") as hosts:
        hosts.write("".join(f"{ip} {name}\n" for ip, name in NAMES.items()))


def start_node(port: int, seeds: str) -> None:
    flags = f"--listen=127.0.0.1:{port}", f"--address={seeds}", "--memory=16MiB"
    start("node", f"--name=n{port}", *flags, stderr=NULL)


def start_pool(port: int, ips: list[str]) -> None:
    url = f"http://127.0.0.1:{port}"
    urls = [f"--listen-client-urls={url}", f"--advertise-client-urls={url}", f"--listen-peer-urls={url}0"]
    subprocess.Popen(["etcd", f"--data-dir={folder}/{port}", *urls], stdout=NULL, stderr=NULL)
    for ip in ips:
        start("meta", f"--name={ip}", f"--listen={ip}:7001", f"--etcd={url}", stderr=NULL)
    for i in (1, 2):
        start_node(port + i, ",".join(f"{ip}:7001" for ip in ips))


def status(seeds: str) -> dict[str, Any]:
    return dict(json.loads(run("status", "--json", "--address", seeds, code=None).stdout or "{}"))


def serving_nodes(seeds: str) -> int:
    return sum(node["up"] and not node["unattached_shards"] for node in status(seeds).get("nodes", ()))


start_pool(2379, OURS)
start_pool(2479, [OTHER])
both = LIST, f"{OTHER}:7001"
wait_until(lambda: all(serving_nodes(a) == 2 and not status(a)["problems"] for a in both), "both pools")
reader, neighbour = map(kvtarn.Client, both)
objects = save(reader, "k", CLIENTS, KIB)
save(neighbour, "k", CLIENTS, KIB)

if "control" in sys.argv:
    end_outage()
clients = [kvtarn.Client(ADDRESS) for _ in objects]
for i in range(NODES):
    start_node(7100 + i, ADDRESS)
time.sleep(3)
if "control" not in sys.argv:
    end_outage()
time.sleep(3)
wait_until(lambda: sum(map(serving_nodes, both)) == 4 + NODES, "the new nodes to join")

confirmed = [key for client, key in zip(clients, objects, strict=True) if client.remove(key)]
read = sum(reader.get(key) is not None for key in confirmed)
lost, strays = len(missing(neighbour, objects)), serving_nodes(both[1]) - 2
verdict(
    read or lost or strays or len(confirmed) < CLIENTS,
    f"{read} of {len(confirmed)} keys are read after a confirmed Remove; the neighbour lost {lost} objects, "
    f"and gained {strays} of {NODES} new nodes",
)
