"""One client publishes and restores the same state, packed and raw, behind links of several rates.

It is on a host of its own in a private network. The two forms take turns, every byte is checked, and each
prints a line of JSON with medians. CPU is the client's, for each GB of raw bytes.
"""

import argparse
import ctypes
import itertools
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import kvtarn
import network
import numpy
from cluster import SERVERS, Cluster, Shape
from harness import KIB, MIB
from harness.state import LAYOUT, state

WARM_UP_ROUNDS = 2
HOST = "engine"  # The router's link to it has the same name.


def cap_link(gbit: int) -> None:
    """Both ways. Zero is no cap."""
    queue = ["tbf", "rate", f"{gbit}gbit", "burst", "4mb", "latency", "50ms"] if gbit else ["noqueue"]
    subprocess.run(["tc", "qdisc", "replace", "dev", HOST, "root", *queue], check=True)
    (device,) = (
        each["ifname"]
        for each in json.loads(subprocess.check_output(["ip", "-n", HOST, "-j", "link"]))
        if each["ifname"] != "lo" and "UP" in each["flags"]
    )
    subprocess.run(["tc", "-n", HOST, "qdisc", "replace", "dev", device, "root", *queue], check=True)


def enter(namespace: int) -> None:
    assert ctypes.CDLL(None).setns(namespace, 0) == 0


def timed(call: Callable[[], bool], size: int) -> tuple[float, float]:
    """The wait in ms, and CPU seconds for a GB."""
    began, cpu_s = time.monotonic(), time.process_time()
    assert call(), "a call fell short"
    return 1e3 * (time.monotonic() - began), (time.process_time() - cpu_s) / size * 1e9


def play_round(
    client: kvtarn.Client,
    name: str,
    chunks: numpy.ndarray,
    landing: numpy.ndarray,
    layout: kvtarn.Layout | None,
) -> dict[str, float]:
    keys = kvtarn.group_keys(f"{name} {i}" for i in range(len(chunks)))
    given, buffers = list(chunks), list(landing)
    landing.fill(0)
    published = timed(
        lambda: all(put.cached for put in client.publish(keys, given, layout=layout)), chunks.size
    )
    restored = timed(lambda: client.restore(keys, buffers).count == len(keys), chunks.size)
    assert numpy.array_equal(chunks, landing), "wrong bytes"
    assert client.clear()
    return dict(
        zip(("publish_ms", "publish_cpu", "restore_ms", "restore_cpu"), published + restored, strict=True)
    )


def measure(client: kvtarn.Client, gbit: int, chunk_bytes: int, options: argparse.Namespace) -> None:
    count = max(1, options.mib * MIB // chunk_bytes)
    chunks = numpy.frombuffer(state("bench", count * chunk_bytes), numpy.uint8).reshape(count, chunk_bytes)
    landing = numpy.empty_like(chunks)
    rounds: dict[bool, list[dict[str, float]]] = {False: [], True: []}
    for turn, packed in itertools.product(range(WARM_UP_ROUNDS + options.rounds), rounds):
        name = f"{gbit} {chunk_bytes} {turn} {packed}"
        rounds[packed].append(play_round(client, name, chunks, landing, LAYOUT if packed else None))
    assert client.counters()["bytes_overflowed"] == 0
    for packed, measured in rounds.items():
        columns = {name: [each[name] for each in measured[WARM_UP_ROUNDS:]] for name in measured[0]}
        figures = {name: round(statistics.median(values), 3) for name, values in columns.items()}
        worst = round(max(columns["restore_ms"]), 1)
        row = {
            "gbit": gbit,
            "chunk_kib": chunk_bytes // KIB,
            "packed": packed,
            **figures,
            "worst_restore_ms": worst,
        }
        print(json.dumps(row), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gbit", type=int, nargs="+", default=[10, 25, 100, 0], help="0 is no cap")
    parser.add_argument("--chunk-kib", type=int, nargs="+", default=[256, 4096, 32768])
    parser.add_argument("--mib", type=int, default=512, help="of a prompt")
    parser.add_argument("--threads", type=int, help="the client's")
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if not options.inside:
        os.execvp(network.ISOLATE[0], [*network.ISOLATE, sys.executable, *sys.argv, "--inside"])
    net = network.Routed([*SERVERS, HOST])
    router, host = os.open("/proc/self/ns/net", os.O_RDONLY), os.open(f"/run/netns/{HOST}", os.O_RDONLY)
    with tempfile.TemporaryDirectory() as folder:
        cluster = Cluster(Path(folder), Shape("1GiB", "", 0, threads=0), net, seed=1)
        cluster.start(*SERVERS)
        cluster.wait_ready()
        for gbit in options.gbit:
            cap_link(gbit)
            enter(host)
            token = os.environ["KVTARN_TOKEN"]
            with kvtarn.Client(
                cluster.address, timeout=30, token=token, threads=options.threads, near_copies=False
            ) as client:
                for chunk_kib in options.chunk_kib:
                    measure(client, gbit, chunk_kib * KIB, options)
            enter(router)
        cluster.close()


if __name__ == "__main__":
    main()
