"""The main job on servers in racks, whose uplinks are the bottleneck. It prints one JSON object.

Loads are what a perfect cache would move, as a share of what the uplinks carry. Goodput is the same share, of
the chunks that restores gave and Puts stored. A turn counts in the stretch in which it was due.
Run it as root.
"""

import argparse
import asyncio
import collections
import json
import math
import multiprocessing
import os
import subprocess
import sys
import time
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

import engines
from engines import Outcome
from fabric import ISOLATE, SPINE_ADDRESS, Fabric, entering, meta_address, move_to, server_address
from harness import BINARY, run, wait_until
from talks import WRITE_COST, Talks, Turn

Report = dict[str, Any]
METAS = 3
ADDRESS = ",".join(f"{meta_address(i)}:7001" for i in range(METAS))
FOLDER = Path("/dev/shm")
BEFORE_S, AFTER_S, USUAL_LOAD = 4, 8, 0.4
RECOVERY_S = 3


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="./dev measure racks", description=__doc__)
    parser.add_argument("--stores", choices=["kvtarn", "sockets"], default="kvtarn")
    parser.add_argument("--peak", type=float, default=1.5, help=f"the load; {USUAL_LOAD} before and after")
    parser.add_argument("--seconds", type=int, default=25, help="of the peak")
    parser.add_argument("--drain", type=int, default=0, help="so many nodes are drained from its start")
    parser.add_argument("--servers", type=int, default=36)
    parser.add_argument("--racks", type=int, default=6)
    parser.add_argument("--link-mbit", type=float, default=80)
    parser.add_argument("--uplink-mbit", type=float, default=80, help="allow a core for each 20")
    parser.add_argument("--queue-ms", type=float, default=20, help="of an uplink")
    parser.add_argument("--chunk-bytes", type=int, default=256 << 10)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--isolated", action="store_true", help=argparse.SUPPRESS)
    return parser.parse_args()


def status() -> Report:
    return json.loads(run("status", f"--address={ADDRESS}", "--json", code=None).stdout or "{}")


def start_pool(fabric: Fabric) -> None:
    def start(name: str, *words: object) -> None:
        with (FOLDER / f"{name}.log").open("w") as log:
            subprocess.Popen(list(map(str, words)), stdout=log, stderr=log)

    etcd, first = (
        f"http://{SPINE_ADDRESS}:2379",
        ["nice", "-n", "-15"],
    )  # In a fleet these have their own cores.
    urls = [f"--listen-client-urls={etcd}", f"--advertise-client-urls={etcd}"]
    start("etcd", *first, "etcd", f"--data-dir={FOLDER}/etcd", *urls)
    for i in range(METAS):
        flags = f"--name=meta{i} --listen={meta_address(i)}:7001 --etcd={etcd} --insecure --least-piece=4096"
        start(f"meta{i}", *entering(f"meta{i}"), *first, BINARY, "meta", *flags.split())
    for i in range(fabric.servers):
        flags = f"--name=node{i} --listen={server_address(i)}:7101 --address={ADDRESS} --insecure --threads=1"
        flags += f" --memory=80MB --rack=rack{i % fabric.racks}"
        start(f"node{i}", *entering(f"server{i}"), BINARY, "node", *flags.split())

    def settled() -> bool:
        now = status()
        nodes_up = sum(node["up"] for node in now.get("nodes", []))
        return nodes_up == fabric.servers and now["ready"] and min(meta["leads"] for meta in now["meta"]) > 20

    wait_until(settled, "the pool")


async def be_server(options: argparse.Namespace, server: int, pipe: Connection) -> None:
    """Is sent turns, with the time from which they count, or with none if they are only to be stored."""
    move_to(f"server{server}")
    engine: engines.Engine = (
        engines.PoolEngine(ADDRESS, options.chunk_bytes)
        if options.stores == "kvtarn"
        else engines.SocketEngine(server, options.servers, options.chunk_bytes)
    )
    pipe.send([])
    while True:
        turns, began_at = await asyncio.to_thread(pipe.recv)
        if began_at is None:
            for turn in turns:
                await engines.store(engine, turn)
            pipe.send([])
        else:
            pipe.send(await asyncio.gather(*(engines.serve(engine, turn, began_at) for turn in turns)))


def start_server(options: argparse.Namespace, server: int) -> Connection:
    near, far = multiprocessing.Pipe()
    context = multiprocessing.get_context("fork")
    context.Process(target=lambda: asyncio.run(be_server(options, server, far)), daemon=True).start()
    far.close()
    near.recv()
    return near


def hand_out(pipes: list[Connection], turns: list[Turn], began_at: float | None) -> None:
    for server, pipe in enumerate(pipes):
        pipe.send(([turn for turn in turns if turn.server == server], began_at))


def figures(all_outcomes: list[Outcome], begin_s: float, end_s: float, chunks_per_s: float) -> Report:
    outcomes = [each for each in all_outcomes if begin_s <= each.turn.at < end_s]
    ends, waits = (
        collections.Counter(each.stopped_by for each in outcomes),
        sorted(o.wait_s for o in outcomes),
    )
    hits, stored = sum(each.hits for each in outcomes), sum(each.stored for each in outcomes)
    room, unstored = chunks_per_s * (end_s - begin_s), sum(each.unstored for each in outcomes)
    shares = {
        "offered": sum(each.turn.chunks_to_move for each in outcomes) / room,
        "goodput": (hits + WRITE_COST * stored) / room,
        "hits": hits / sum(len(each.turn.keys) for each in outcomes),
        "failed": 1 - (ends[None] + ends["miss"]) / len(outcomes),
        "timed_out": ends["timeout"] / len(outcomes),
        "puts_failed": unstored / max(1, stored + unstored),
    }
    percentiles = {f"p{p}_ms": round(1000 * waits[math.ceil(p / 100 * len(waits)) - 1]) for p in (50, 99)}
    return (
        {"restores": len(outcomes)} | {name: round(share, 3) for name, share in shares.items()} | percentiles
    )


def mistakes() -> Report:
    """No server is at fault in this run."""
    counters: collections.Counter[str] = collections.Counter()
    for meta in status()["meta"]:
        counters.update(meta.get("counters", {}))
    logs = "".join(log.read_text() for log in FOLDER.glob("meta*.log"))
    return {name: counters[name] for name in ("shard_failovers", "repairs", "fan_out_copies")} | {
        "backups_dropped": logs.count("going on without a backup"),
        "marked_slow": logs.count("node is slow;"),
    }


def measure(options: argparse.Namespace) -> Report:
    rates = (options.link_mbit * 125e3, options.uplink_mbit * 125e3)
    fabric = Fabric(options.servers, options.racks, *rates, options.queue_ms / 1000)
    capacity, peak_ends = fabric.capacity / options.chunk_bytes, BEFORE_S + options.seconds
    rounds, turns = Talks(options.servers).schedule(
        options.seed,
        peak_ends + AFTER_S,
        lambda at: capacity * (options.peak if BEFORE_S <= at < peak_ends else USUAL_LOAD),
    )
    subprocess.run(["mount", "-t", "tmpfs", "none", FOLDER], check=True)
    fabric.build(METAS)
    if pooled := options.stores == "kvtarn":
        start_pool(fabric)
    pipes = [start_server(options, server) for server in range(options.servers)]
    for stores in rounds:
        hand_out(pipes, stores, None)
        for pipe in pipes:
            pipe.recv()
    fabric.cap_uplinks()

    hand_out(pipes, turns, began_at := time.monotonic() + 0.5)
    time.sleep(began_at + BEFORE_S - time.monotonic())
    for server in range(options.drain * pooled):
        command = [str(BINARY), "drain", f"node{server}", f"--address={ADDRESS}"]
        subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    before = fabric.carried()
    time.sleep(began_at + peak_ends - time.monotonic())
    carried = {name: count - before[name] for name, count in fabric.carried().items()}
    outcomes = [outcome for pipe in pipes for outcome in pipe.recv()]

    peak, uplink_bytes = figures(outcomes, BEFORE_S, peak_ends, capacity), rates[1] * options.seconds
    useful_mb = max(1, peak["goodput"] * fabric.capacity * options.seconds / 1e6)
    return {
        "peak": peak,
        "after": figures(outcomes, peak_ends + RECOVERY_S, peak_ends + AFTER_S, capacity),
        "uplinks_busy": round(carried["bytes"] / (2 * options.racks * uplink_bytes), 3),
        "busiest_uplink": round(
            max(n for name, n in carried.items() if name[-1].isdigit()) / uplink_bytes, 3
        ),
        "packets_dropped": round(carried["drops"] / carried["packets"], 4),
        # A packet between racks crosses two uplinks.
        "packets_per_useful_mb": round(carried["packets"] / 2 / useful_mb),
        "meta_packets_per_useful_mb": round(carried["meta_packets"] / useful_mb),
        "wrong_chunks": sum(outcome.wrong for outcome in outcomes),
    } | (mistakes() if pooled else {})


if __name__ == "__main__":
    arguments = parse()
    if not arguments.isolated:
        os.execvp(ISOLATE[0], [*ISOLATE, sys.executable, *sys.argv, "--isolated"])
    report = measure(arguments)
    print(json.dumps(report))
    sys.exit(report["wrong_chunks"] > 0)
