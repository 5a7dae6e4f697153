"""While the metadata servers' links are full, restores of saved keys say "unavailable", with time to spare.

Other traffic, in bursts of 30 KB and at 1.1 times the rate of the link into each metadata server, keeps a
queue of 250 ms full for 30 s. No process fails. Passes if no restore says "unavailable"; it may time out, or
say "overloaded". It shows only at times. With `control`, the other traffic takes half of each link. With
`one`, only one server's link is full.
"""

import json
import random
import socket
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from pathlib import Path
from typing import Any

import kvtarn
from harness import BINARY, run, start, wait_until
from verdict import verdict

HUB, RATE, SO_SNDBUFFORCE = "10.77.9.1", 20e6, 32
METAS = {f"m{i}": f"10.77.{i}.2" for i in range(3)}
ADDRESS, ETCD = ",".join(f"{ip}:7001" for ip in METAS.values()), f"http://{HUB}:2379"
QUIET: dict[str, Any] = dict(stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
folder = Path(tempfile.mkdtemp())
calls: list[tuple[str | None, float]] = []


def sh(script: str) -> None:
    subprocess.run(["sh", "-ec", script], check=True)


def is_healthy() -> bool:
    now = json.loads(run("status", "--json", f"--address={ADDRESS}", code=None).stdout or "{}")
    return (
        len(now.get("nodes", [])) == 2 and not now["problems"] and all(m["leads"] > 15 for m in now["meta"])
    )


def read() -> None:
    while (began := time.monotonic()) < end:
        result = client.restore([random.choice(keys)], [bytearray(5)])
        calls.append((result.stopped_by, time.monotonic() - began))
        time.sleep(0.05)


sh(f"mount -t tmpfs tmpfs /run; ip addr add {HUB} dev lo; echo 1 > /proc/sys/net/ipv4/ip_forward")
urls = [f"--{kind}-client-urls={ETCD}" for kind in ("listen", "advertise")]
subprocess.Popen(["etcd", f"--data-dir={folder}/etcd", *urls], **QUIET)
for name, ip in METAS.items():
    sh(f"""ip netns add {name}; ip link add {name} type veth peer name eth0 netns {name}
        ip addr add {ip[:-1]}1/24 dev {name}; ip link set {name} up
        ip -n {name} addr add {ip}/24 dev eth0; ip -n {name} link set eth0 up; ip -n {name} link set lo up
        ip -n {name} route add default via {ip[:-1]}1
        tc qdisc add dev {name} root tbf rate {RATE:.0f} burst 32k latency 250ms""")
    flags = [f"--name={name}", f"--listen={ip}:7001", f"--etcd={ETCD}", "--insecure"]
    subprocess.Popen(["ip", "netns", "exec", name, BINARY, "meta", *flags], stderr=(folder / "log").open("a"))
for i in range(2):
    flags = [f"--name=n{i}", f"--listen={HUB}:{7101 + i}", f"--address={ADDRESS}", "--insecure"]
    start("node", "--memory=64MiB", *flags, **QUIET)
wait_until(is_healthy, "the pool")
client, keys = kvtarn.Client(ADDRESS), [f"key{i}" for i in range(512)]
assert all(result.cached for result in client.publish(keys, [b"saved"] * len(keys)))

end = (due := time.monotonic()) + 30
readers = [threading.Thread(target=read) for _ in range(32)]
for reader in readers:
    reader.start()
with socket.socket(type=socket.SOCK_DGRAM) as other:
    other.setsockopt(socket.SOL_SOCKET, SO_SNDBUFFORCE, 64 << 20)  # Or the queue would hold it back.
    while due < end:
        for ip in list(METAS.values())[: 1 if "one" in sys.argv else 3]:
            other.sendto(bytes(20 * 1480 - 8), (ip, 9))
        due += 20 * 1514 * 8 / RATE / (0.5 if "control" in sys.argv else 1.1)
        time.sleep(max(0, due - time.monotonic()))
for reader in readers:
    reader.join()
log = (folder / "log").read_text()
for line in ("node is absent", "without a backup", "failing over", "etcd does not answer", "every copy"):
    print(log.count(line), line)
print(f"the median restore took {sorted(seconds for _, seconds in calls)[len(calls) // 2]:.2f} s")
waits = sorted(seconds for reason, seconds in calls if reason == "unavailable")
half = f"; half of the unavailable within {waits[len(waits) // 2]:.2f} s of their 5 s" if waits else ""
verdict(waits, f"{dict(Counter(reason or 'restored' for reason, _ in calls))}{half}")
