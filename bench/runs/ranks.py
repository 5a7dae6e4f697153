"""Several processes restore one new prefix at once, over one link, with and without shared buffers.

They are on a host of their own in a private network, behind --link. A round's wait lasts until the last has
the whole prefix. The variants take turns, every byte is checked, and each prints a line of JSON.
"""

import argparse
import ctypes
import json
import multiprocessing
import os
import statistics
import subprocess
import sys
import tempfile
import time
from multiprocessing.connection import Connection
from pathlib import Path
from typing import NamedTuple

import kvtarn
import network
from cluster import SERVERS, Cluster, Shape
from harness import MIB, payload

WARM_UP_ROUNDS = 3
HOST = "engine"  # The router's link to it has the same name.


class Round(NamedTuple):
    wait_ms: float
    crossings: float
    cpu_s_per_gb: float


def keys_of(prompt: str, options: argparse.Namespace) -> list[bytes]:
    return kvtarn.group_keys(f"{options.seed} {prompt} {chunk}" for chunk in range(options.chunks))


def connect(address: str, share_with: str | None = None) -> kvtarn.Client:
    """The ranks' host has no node, though it shares this machine's folders with some."""
    token = os.environ["KVTARN_TOKEN"]
    return kvtarn.Client(address, timeout=30, token=token, share_with=share_with, near_copies=False)


def serve(orders: Connection, address: str, share_with: str | None, options: argparse.Namespace) -> None:
    with open(f"/run/netns/{HOST}") as host:
        assert ctypes.CDLL(None).setns(host.fileno(), 0) == 0
    client = connect(address, share_with)
    buffers = [bytearray(b"\1" * options.chunk_bytes) for _ in range(options.chunks)]
    while True:
        keys, start_at = orders.recv()
        time.sleep(max(0, start_at - time.monotonic()))
        cpu_s = time.process_time()
        count = client.restore(keys, buffers).count
        orders.send((time.monotonic() - start_at, time.process_time() - cpu_s))
        orders.recv()  # Checking would take a core from those that are still restoring.
        orders.send(
            count == len(keys) and buffers == [payload(key.hex(), options.chunk_bytes) for key in keys]
        )


def link_bytes() -> int:
    (device,) = json.loads(subprocess.check_output(["ip", "-j", "-s", "link", "show", HOST]))
    return int(device["stats64"]["tx"]["bytes"])


def restore_together(ranks: list[Connection], keys: list[bytes], size: int) -> Round:
    before, start_at = link_bytes(), time.monotonic() + 0.1
    for rank in ranks:
        rank.send((keys, start_at))
    waits, cpu_s = zip(*(rank.recv() for rank in ranks), strict=True)
    crossed = link_bytes() - before
    for rank in ranks:
        rank.send("check")
    assert all(rank.recv() for rank in ranks), "a restore was short, or wrong"
    return Round(1e3 * max(waits), crossed / size, sum(cpu_s) / size * 1e9)


def measure(address: str, options: argparse.Namespace) -> None:
    variants: dict[tuple[int, bool], list[Connection]] = {}
    for count, shared in ((count, shared) for count in options.ranks for shared in (False, True)):
        pipes = [multiprocessing.Pipe() for _ in range(count)]
        variants[count, shared] = [ours for ours, _ in pipes]
        for _, theirs in pipes:
            arguments = theirs, address, f"{count} ranks" if shared else None, options
            multiprocessing.Process(target=serve, args=arguments, daemon=True).start()
    rounds: dict[tuple[int, bool], list[Round]] = {variant: [] for variant in variants}
    writer, size = connect(address), options.chunks * options.chunk_bytes
    for turn in range(WARM_UP_ROUNDS + options.rounds):
        for variant, ranks in variants.items():
            keys = keys_of(f"{variant} {turn}", options)
            puts = writer.publish(keys, [payload(key.hex(), options.chunk_bytes) for key in keys])
            assert all(put.cached for put in puts)
            rounds[variant].append(restore_together(ranks, keys, size))
    for (count, shared), measured in rounds.items():
        columns = dict(zip(Round._fields, zip(*measured[WARM_UP_ROUNDS:], strict=True), strict=True))
        figures = {name: round(statistics.median(values), 3) for name, values in columns.items()}
        print(
            json.dumps(
                {"ranks": count, "shared": shared, **figures, "worst_ms": round(max(columns["wait_ms"]), 1)}
            )
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--link", default="10gbit", help="a rate that tc takes, or none")
    parser.add_argument("--ranks", type=int, nargs="+", default=[1, 4, 8])
    parser.add_argument("--chunks", type=int, default=16)
    parser.add_argument("--chunk-bytes", type=int, default=4 * MIB)
    parser.add_argument("--rounds", type=int, default=9)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if not options.inside:
        os.execvp(network.ISOLATE[0], [*network.ISOLATE, sys.executable, *sys.argv, "--inside"])
    net = network.Routed([*SERVERS, HOST])
    if options.link != "none":
        queue = ["tbf", "rate", options.link, "burst", "1mb", "latency", "50ms"]
        subprocess.run(["tc", "qdisc", "add", "dev", HOST, "root", *queue], check=True)
    with tempfile.TemporaryDirectory() as folder:
        cluster = Cluster(Path(folder), Shape("1GiB", "", 0, threads=0), net, options.seed)
        cluster.start(*SERVERS)
        cluster.wait_ready()
        measure(cluster.address, options)
        cluster.close()


if __name__ == "__main__":
    main()
