"""Fills the links of a pool in network namespaces with restores, and prints a JSON object for each case.

Unless a case pauses a server, every absence and failover is a mistake. A probe shows their cost.
"""

import argparse
import collections
import itertools
import json
import math
import os
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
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
CROWDS = {"node": (100, 0.1), "meta": (12, 6)}


def shell(script: str) -> None:
    subprocess.run(["sh", "-ec", script], check=True)


def connect(address: str, **settings) -> kvtarn.Client:
    return kvtarn.Client(address, token=os.environ["KVTARN_TOKEN"], **settings)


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
    net = network.Routed([*SERVERS, "readers", "switch"])
    for name in NODES:  # A queue counts packets, so they must be of a real network's size.
        shell(f"ip -n {name} link set eth0 gso_max_segs 1")
    cluster = Cluster(folder, Shape("128MiB", "", 0), net, seed=0)
    address = ",".join(f"{net.hosts[name]}:7001" for name in METAS)
    holders = NODES[:1] if where == "node" else NODES
    cluster.start(*ETCDS, *holders)
    cluster.start(*METAS, flags=("--no-fan-out",))
    writer = connect(address, replicas=1)
    for key in LARGE + SMALL:
        data = bytes(LARGE_BYTES if key in LARGE else SMALL_BYTES)
        wait_until(lambda: writer.put(key, data).cached, "a Put", 60)  # noqa: B023
    cluster.start(*NODES[len(holders) :])
    cluster.wait_ready()
    time.sleep(2)

    def mistakes() -> collections.Counter:
        logs = "".join((folder / f"{name}.log").read_text() for name in METAS)
        servers = wait_until(lambda: audit.status(BINARY, address), "the status")["meta"]
        return collections.Counter(
            absences=logs.count("node is absent"),
            nodes_given_up=logs.count("node is gone"),
            shards_copied=logs.count("a shard was copied"),
            shard_failovers=sum(server["counters"]["failovers"] for server in servers),
        )

    def role(host: str, name: str) -> subprocess.Popen:
        words = [sys.executable, __file__, case, f"--role={name}", f"--address={address}", f"--until={until}"]
        return subprocess.Popen([*net.enter(host), *words], stdout=subprocess.PIPE)

    before, until = mistakes(), time.time() + seconds
    prober, crowds = role("readers", "probe"), []
    if queue == "paused":
        for number in (signal.SIGSTOP, signal.SIGCONT):
            time.sleep(seconds / 3)
            cluster.send_signal(number, holders[0] if where == "node" else METAS[0])
    elif where == "node":
        narrow_way_out(net, holders[0], queue, CASES[case])
        crowds.append(role("readers", "crowd"))
    else:  # Each metadata server shares a machine with readers.
        for name in METAS:
            narrow(name, queue, CASES[case])
            crowds.append(role(name, "crowd"))
    figures = json.loads(prober.communicate()[0])
    ends = [json.loads(crowd.communicate()[0]) for crowd in crowds]
    time.sleep(2)
    made = mistakes()
    made.subtract(before)
    return {"case": case, **made, **figures, "crowd": collections.Counter(itertools.chain(*ends))}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=CASES, help=f"by default all: {' '.join(CASES)}")
    parser.add_argument("--seconds", type=float, default=60)
    for hidden in ("--role", "--address", "--until", "--folder"):
        parser.add_argument(hidden, help=argparse.SUPPRESS)
    options = parser.parse_args()
    for case in options.cases:
        if options.role == "crowd":
            read_in_waves(options.address, case.split("-")[0], float(options.until))
        elif options.role == "probe":
            print(json.dumps(probe(options.address, float(options.until))))
        elif options.folder:
            print(json.dumps(measure(case, options.seconds, Path(options.folder))))
        else:
            with tempfile.TemporaryDirectory() as folder:
                words = [__file__, case, f"--seconds={options.seconds}", f"--folder={folder}"]
                subprocess.run([*network.ISOLATE, sys.executable, *words], check=True)


if __name__ == "__main__":
    main()
