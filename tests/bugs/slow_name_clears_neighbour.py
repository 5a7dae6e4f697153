"""With a slow resolver, `clear` takes the pool at a name's first address, and never asks the other two.

A name has three addresses. The pool runs at the last two, and the first is stale: a neighbour's server has
it now. Each lookup takes 0.6 s. Passes if `clear` by that name empties the pool, and the neighbour loses
nothing. With `control`, the resolver answers at once.

`dead`: the resolver is quick, but the name begins with two addresses that do not answer, then the
neighbour's, and then the pool's four.

Servers must answer within 0.5 s, so this is run by hand. meant_pool_test.cc checks the same rule.
"""

import json
import socket
import struct
import subprocess
import sys
import tempfile
import threading
from pathlib import Path
from typing import Any

import kvtarn
from harness import KIB, missing, run, save, start, wait_until
from verdict import verdict

dead, control = "dead" in sys.argv, "control" in sys.argv
SILENT = ["127.0.0.8", "127.0.0.9"] if dead else []
OTHER, OURS = "127.0.0.10", [f"127.0.0.{11 + i}" for i in range(4 if dead else 2)]
NAME, LIST, NULL = "meta.pool.test", ",".join(f"{ip}:7001" for ip in OURS), subprocess.DEVNULL
IPS, DELAY_S = [*SILENT, OTHER, *OURS], 0 if control or dead else 0.6
folder = Path(tempfile.mkdtemp())
(folder / "resolv.conf").write_text("nameserver 127.0.0.1\n")
subprocess.run(["mount", "--bind", folder / "resolv.conf", "/etc/resolv.conf"], check=True)
resolver = socket.socket(type=socket.SOCK_DGRAM)
resolver.bind(("127.0.0.1", 53))
hung = [] if control else [socket.create_server((ip, 7001)) for ip in SILENT]


def resolve() -> None:
    while True:
        query, asker = resolver.recvfrom(512)
        question = query[12 : query.index(0, 12) + 5]
        ips = IPS if question.endswith(b"\4test\0\0\1\0\1") else []
        records = [struct.pack("!HHHIH", 0xC00C, 1, 1, 0, 4) + socket.inet_aton(ip) for ip in ips]
        answer = query[:2] + struct.pack("!5H", 0x8180, 1, len(ips), 0, 0) + question + b"".join(records)
        threading.Timer(DELAY_S, resolver.sendto, (answer, asker)).start()


def start_pool(port: int, ips: list[str]) -> None:
    url, seeds = f"http://127.0.0.1:{port}", ",".join(f"{ip}:7001" for ip in ips)
    urls = [f"--listen-client-urls={url}", f"--advertise-client-urls={url}", f"--listen-peer-urls={url}0"]
    subprocess.Popen(["etcd", f"--data-dir={folder}/{port}", *urls], stdout=NULL, stderr=NULL)
    for ip in ips:
        start("meta", f"--name={ip}", f"--listen={ip}:7001", f"--etcd={url}", stderr=NULL)
    for i in (1, 2):
        flags = f"--listen=127.0.0.1:{port + i}", f"--address={seeds}", "--memory=16MiB"
        start("node", f"--name=n{port + i}", *flags, stderr=NULL)


def is_healthy(seeds: str) -> bool:
    status: dict[str, Any] = json.loads(run("status", "--json", "--address", seeds, code=None).stdout or "{}")
    return len(status.get("nodes", ())) == 2 and not status["problems"]


threading.Thread(target=resolve, daemon=True).start()
assert [entry[4][0] for entry in socket.getaddrinfo(NAME, 7001, type=socket.SOCK_STREAM)] == IPS
start_pool(2379, OURS)
start_pool(2479, [OTHER])
wait_until(lambda: is_healthy(LIST) and is_healthy(f"{OTHER}:7001"), "both pools")
reader, neighbour = kvtarn.Client(LIST), kvtarn.Client(f"{OTHER}:7001")
ours, theirs = save(reader, "ours", 5, KIB), save(neighbour, "theirs", 5, KIB)
assert not missing(kvtarn.Client(f"{NAME}:7001"), ours), "a client by that name must find the pool"

result = run("clear", f"--address={NAME}:7001", "default", code=None)
left, lost = len(ours) - len(missing(reader, ours)), len(missing(neighbour, theirs))
verdict(
    lost or (result.returncode == 0 and left),
    f"`clear` exits with {result.returncode}; {left} of the pool's 5 objects are still read, "
    f"and the neighbour lost {lost} of 5",
)
