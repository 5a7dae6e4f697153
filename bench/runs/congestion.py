"""Makes the links of a pool in network namespaces lossy or full, and prints a JSON object for each case.

all-lossy loses 1% of the packets on each link. In the other all-* cases plain TCP streams fill every link
both ways. In node-* readers fill one node's link, and in meta-* they share the metadata servers' links.

Unless a case pauses a server, every absence and failover is a mistake, and so is every server that `kvtarn
status` calls silent. Any mistake makes the exit code 1. A probe shows what clients pay.
"""

import argparse
import collections
import contextlib
import itertools
import json
import math
import os
import re
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from pathlib import Path

import audit
import kvtarn
import network
from cluster import ETCDS, METAS, NODES, SERVERS, Cluster, Shape
from harness import BINARY, wait_until

MIB = 1 << 20
RATE_BYTES_PER_S = 25_000_000
# The packets that the queue holds; a thousand are 60 ms. It is a switch's, or else the kernel's own default.
CASES = {
    "all-lossy": 0,
    "all-deep": 1700,
    "all-shallow": 100,
    "node-deep": 8000,
    "node-shallow": 200,
    "node-host": 1000,
    "meta-deep": 3500,
    "meta-deeper": 7000,
    "meta-shallow": 100,
}
# For comparison, a server really stops, on a quiet network.
CASES |= {"node-paused": 0, "meta-paused": 0}
LARGE, SMALL = [f"large-{i}" for i in range(4)], [f"small-{i}" for i in range(256)]
LARGE_BYTES, SMALL_BYTES = 2 * MIB, 4096
PROBES_PER_S = 40
# Readers on each host, and the seconds between their waves.
CROWDS = {"all": (2, 1), "node": (100, 0.1), "meta": (12, 6)}
HOSTS = [*SERVERS, "readers"]
FLOOD_PORT, FLOOD_STREAMS = 7300, 8
MISTAKES = ["absences", "nodes_given_up", "shard_failovers", "called_silent"]


def shell(script: str) -> None:
    subprocess.run(["sh", "-ec", script], check=True)


def connect(address: str, **settings) -> kvtarn.Client:
    return kvtarn.Client(address, token=os.environ["KVTARN_TOKEN"], near_copies=False, **settings)


def narrow(device: str, queue: str, packets: int, space: str = "") -> None:
    kind = "pfifo_fast" if queue == "host" else f"pfifo limit {packets}"
    shell(f"""
        tc {space} qdisc add dev {device} root handle 1: tbf rate {RATE_BYTES_PER_S}bps burst 32k limit 1
        tc {space} qdisc add dev {device} parent 1:1 {kind}
    """)


def narrow_way_out(net: network.Routed, host: str, queue: str, packets: int) -> None:
    if queue == "host":
        return narrow("eth0", queue, packets, f"-n {host}")
    # All that it sends takes a detour, so that it meets one queue that is not its own.
    shell(f"""
        ip netns exec switch sysctl -q net.ipv4.ip_forward=1
        ip route add default via {net.hosts["switch"]} table 100
        ip rule add iif {host} table 100
    """)
    narrow("switch", queue, packets)


def lose_packets(net: network.Routed) -> None:
    """A packet between two hosts crosses two links."""
    drop = "-m statistic --mode random --probability 0.01 -j DROP"
    shell(f"iptables -w -A FORWARD {drop}; iptables -w -A INPUT ! -i lo {drop}")
    for host in HOSTS:
        shell(f"{' '.join(net.enter(host))} iptables -w -A INPUT -i eth0 {drop}")


def flood(target: str, until: float) -> None:
    """Sends to the next host as fast as TCP will, and takes what the one before sends."""
    listener = socket.create_server(("", FLOOD_PORT))

    def take() -> None:
        connection = listener.accept()[0]
        while connection.recv(MIB):
            pass

    def send() -> None:
        time.sleep(2)
        with contextlib.suppress(OSError), socket.socket() as connection:
            # Unlike BBR, this slows down only once a queue has overflowed.
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic")
            connection.connect((target, FLOOD_PORT))
            while True:
                connection.sendall(bytes(MIB))

    for work in [take, send] * FLOOD_STREAMS:
        threading.Thread(target=work, daemon=True).start()
    time.sleep(until - time.time())


def busiest_link(seconds: float) -> dict:
    """Of those that the router's queues narrow."""
    queues = json.loads(subprocess.check_output(["tc", "-json", "-statistics", "qdisc"]))
    queue = max((queue for queue in queues if queue["kind"] == "tbf"), key=lambda q: q["drops"], default=None)
    return queue and {
        "used": round(queue["bytes"] / RATE_BYTES_PER_S / seconds, 2),
        "lost": round(queue["drops"] / max(1, queue["drops"] + queue["packets"]), 4),
    }


def watch_status(address: str, until: float) -> dict:
    """Asks over the same links, again and again."""
    runs, silent, problems = 0, 0, collections.Counter()
    while time.sleep(1) or time.time() < until:
        pool = audit.status(BINARY, address)
        runs += 1
        silent += len(METAS + NODES) - sum(server["up"] for server in pool["meta"] + pool["nodes"])
        problems.update(re.sub(r"^(\d+ \w+|.*?:) ", "", problem)[:40] for problem in pool["problems"])
    return {"status_runs": runs, "called_silent": silent, "status_problems": problems}


def read_in_waves(address: str, where: str, until: float) -> None:
    """Prints how the restores ended."""
    readers, period_s = CROWDS[where]

    def read(_: int) -> list[str]:
        client = connect(address, timeout=120, threads=1)
        buffers, ends = [bytearray(LARGE_BYTES) for _ in LARGE], []
        while time.sleep(-time.time() % period_s) or time.time() < until:
            call = client.start_restore(LARGE, buffers)
            while not call.done() and time.time() < until:
                time.sleep(0.05)
            if not call.done():
                call.cancel()
                break
            ends.append(str(call.result().stopped_by or "ok"))
            time.sleep(0 if ends[-1] == "ok" else 1)
        return ends

    with ThreadPoolExecutor(readers) as threads:
        print(json.dumps(list(itertools.chain(*threads.map(read, range(readers))))))


def probe(address: str, until: float) -> dict:
    """Restores and publishes at a steady pace, however slowly they end."""
    client, began = connect(address), time.time()

    def restore(i: int) -> tuple[str, float]:
        result = client.restore(SMALL[i % 64 :: 64], [bytearray(SMALL_BYTES) for _ in range(4)])
        return str(result.stopped_by or "ok"), 1000 * (time.time() - began - i / PROBES_PER_S)

    restores, puts = [], []
    with ThreadPoolExecutor(12 * PROBES_PER_S) as threads:
        for i in range(int((until - began) * PROBES_PER_S)):
            time.sleep(max(0, began + i / PROBES_PER_S - time.time()))
            restores.append(threads.submit(restore, i))
            puts.append(threads.submit(client.put, f"new-{i}", bytes(SMALL_BYTES)))
    ends = [each.result() for each in restores]
    waits = sorted(round(ms) if end == "ok" else math.inf for end, ms in ends)
    return {
        "restores": collections.Counter(end for end, _ in ends),
        "p50_p90_p99_ms": [str(waits[len(waits) * percent // 100]) for percent in (50, 90, 99)],
        "longest_ms": round(max(ms for _, ms in ends)),
        "puts": collections.Counter(each.result().value for each in puts),
    }


def measure(case: str, seconds: float, folder: Path) -> dict:
    where, queue = case.split("-")
    net = network.Routed([*HOSTS, "switch"])
    for name in HOSTS:  # Packets are queued and lost one by one, so they must be of a real network's size.
        shell(f"ip -n {name} link set eth0 gso_max_segs 1")
    cluster = Cluster(folder, Shape("128MiB", "", 0), net, seed=0)
    address = ",".join(f"{net.hosts[name]}:7001" for name in METAS)
    holders = NODES[:1] if where == "node" else NODES
    cluster.start(*ETCDS, *holders)
    cluster.start(*METAS, flags=("--no-fan-out",))
    if where == "all":
        cluster.wait_ready()
    writer = connect(address, replicas=None if where == "all" else 1)
    for key in LARGE + SMALL:
        data = bytes(LARGE_BYTES if key in LARGE else SMALL_BYTES)
        wait_until(lambda: writer.put(key, data).cached, "a Put", 60)  # noqa: B023
    cluster.start(*NODES[len(holders) :])
    cluster.wait_ready()
    time.sleep(2)

    def read_logs() -> str:
        return "".join((folder / f"{name}.log").read_text() for name in METAS)

    def mistakes() -> collections.Counter:
        logs = read_logs()
        servers = wait_until(lambda: audit.status(BINARY, address), "the status")["meta"]
        return collections.Counter(
            absences=logs.count("node is absent"),
            nodes_given_up=logs.count("node is gone"),
            shards_copied=logs.count("a shard was copied"),
            shard_failovers=sum(server["counters"]["failovers"] for server in servers),
        )

    def role(host: str, name: str, to: str = address) -> subprocess.Popen:
        words = [sys.executable, __file__, case, f"--role={name}", f"--address={to}", f"--until={until}"]
        return subprocess.Popen([*net.enter(host), *words], stdout=subprocess.PIPE)

    before, until = mistakes(), time.time() + seconds
    prober, crowds = role("readers", "probe"), []
    if queue == "paused":
        for number in (signal.SIGSTOP, signal.SIGCONT):
            time.sleep(seconds / 3)
            cluster.send_signal(number, holders[0] if where == "node" else METAS[0])
    elif queue == "lossy":
        lose_packets(net)
        crowds.append(role("readers", "crowd"))
    elif where == "all":
        for host, following in zip(HOSTS, [*HOSTS[1:], HOSTS[0]], strict=True):
            narrow(host, queue, CASES[case])
            narrow("eth0", queue, CASES[case], f"-n {host}")
            role(host, "flood", net.hosts[following])
    elif where == "node":
        narrow_way_out(net, holders[0], queue, CASES[case])
        crowds.append(role("readers", "crowd"))
    else:  # Each metadata server shares a machine with readers.
        for name in METAS:
            narrow(name, queue, CASES[case])
            crowds.append(role(name, "crowd"))
    figures = watch_status(address, until) | {"busiest_link": busiest_link(seconds)}
    figures |= json.loads(prober.communicate()[0])
    ends = [json.loads(crowd.communicate()[0]) for crowd in crowds]
    time.sleep(2)
    shell("iptables -w -F INPUT" * (queue == "lossy"))
    made = mistakes()
    made.subtract(before)
    reasons = re.findall(r'time=(\S+) .*msg="failing over from a leader".* reason="(.*)"', read_logs())
    figures["failover_reasons"] = [
        f"at {datetime.fromisoformat(when).timestamp() - until + seconds:.1f} s: {why}"
        for when, why in reasons
    ]
    return {"case": case, **made, **figures, "crowd": collections.Counter(itertools.chain(*ends))}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=CASES, help=f"by default all: {' '.join(CASES)}")
    parser.add_argument("--seconds", type=float, default=60)
    for hidden in ("--role", "--address", "--until", "--folder"):
        parser.add_argument(hidden, help=argparse.SUPPRESS)
    options = parser.parse_args()
    mistaken = False
    for case in options.cases:
        if options.role == "crowd":
            read_in_waves(options.address, case.split("-")[0], float(options.until))
        elif options.role == "flood":
            flood(options.address, float(options.until))
        elif options.role == "probe":
            print(json.dumps(probe(options.address, float(options.until))))
        elif options.folder:
            print(json.dumps(measure(case, options.seconds, Path(options.folder))))
        else:
            with tempfile.TemporaryDirectory() as folder:
                words = [__file__, case, f"--seconds={options.seconds}", f"--folder={folder}"]
                line = subprocess.check_output([*network.ISOLATE, sys.executable, *words], text=True)
            print(line, end="", flush=True)
            mistaken |= not case.endswith("paused") and any(json.loads(line)[kind] for kind in MISTAKES)
    sys.exit(int(mistaken))


if __name__ == "__main__":
    main()
