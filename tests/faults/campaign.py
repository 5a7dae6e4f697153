"""Runs real pools under load and faults, and checks what their clients saw."""

import argparse
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

import checker
import network
from cluster import AUDITOR, CLIENTS, HARSH, LARGE, OPERATED, SHAPES, SPACIOUS, Cluster
from nemesis import Nemesis
from operations import Operator

USUAL = SHAPES | OPERATED | SPACIOUS | HARSH
POOLS = USUAL | LARGE


def run_pool(folder: Path, name: str, options: argparse.Namespace) -> None:
    shape = POOLS[name].lasting(options.seconds)
    shape = replace(shape, is_harsh=shape.is_harsh or options.harsh)
    seed = options.seed * len(SHAPES) + list(POOLS).index(name)
    names = [*shape.servers, *CLIENTS, AUDITOR]
    net = network.Loopback(names) if options.no_namespaces else network.Routed(names)
    cluster = Cluster(folder, shape, net, seed)
    try:
        cluster.start(*shape.servers)
        cluster.wait_ready()
        if options.quota and shape.full:
            cluster.set_quota(options.quota)
        cluster.start(*shape.clients, AUDITOR)
        time.sleep(5)
        # It must outlive the audit, since a process on loopback dies with the thread that started it.
        actor = Operator(cluster, seed) if shape.acts else Nemesis(cluster, seed, options.slow_links)
        actor.run(options.seconds)
        time.sleep(3)
        cluster.end(signal.SIGTERM, *shape.clients)
        cluster.end(signal.SIGTERM, AUDITOR, timeout=600)
        cluster.expect_running(*shape.servers)
    finally:
        cluster.close()


def run_and_check(name: str, options: argparse.Namespace, routed: bool) -> bool:
    folder = Path(tempfile.mkdtemp(prefix=f"kvtarn-faults-{name}-"))
    command = [
        sys.executable,
        __file__,
        f"--pool={name}",
        f"--seconds={options.seconds}",
        f"--seed={options.seed}",
        *["--slow-links"] * options.slow_links,
        *["--harsh"] * options.harsh,
        *[f"--quota={options.quota}"] * bool(options.quota),
    ]
    command = [*network.ISOLATE, *command] if routed else [*command, "--no-namespaces"]
    ran = subprocess.run([*command, f"--inside={folder}"]).returncode == 0
    shape = POOLS[name]
    passed, page = checker.report(
        folder, full=shape.full, quota=bool(options.quota), budget=shape.has_budget, acts=shape.acts
    )
    if ran and passed and not options.keep:
        shutil.rmtree(folder)
    else:
        page += f"\n  the evidence is in {folder}"
    print(f"{name}: {'passed' if ran and passed else 'FAILED'}\n{page}", flush=True)
    return ran and passed


def main() -> None:
    side_by_side = len(os.sched_getaffinity(0)) >= 12
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--pool", action="append", choices=POOLS, help="the default is all but hundred")
    parser.add_argument(
        "--seconds", type=float, default=100 if side_by_side else 40, help="of faults, a pool"
    )
    parser.add_argument("--seed", type=int, default=random.randrange(10**9), help="fixes choices, not timing")
    parser.add_argument("--no-namespaces", action="store_true", help="use loopback, and cut nothing")
    parser.add_argument("--slow-links", action="store_true", help="also cap one node's link, or every link")
    parser.add_argument("--harsh", action="store_true", help="add the calls and faults of the pool `harsh`")
    parser.add_argument("--quota", metavar="SIZE", help="hold the pools that fill to this, so that it evicts")
    parser.add_argument("--keep", action="store_true", help="keep the evidence of a run that passes")
    parser.add_argument("--list", action="store_true", help="only print the length and the pools")
    parser.add_argument("--inside", type=Path, help=argparse.SUPPRESS)
    options = parser.parse_args()
    for_nemesis = options.slow_links or options.quota or options.harsh
    names = options.pool or list(SHAPES if for_nemesis else USUAL)
    if for_nemesis and OPERATED.keys() & names:
        parser.error("--slow-links, --quota and --harsh are not for the pools that have an operator")
    if options.list:
        print(f"--seconds={options.seconds:g}", *names)
        return
    if options.inside:
        run_pool(options.inside, names[0], options)
        return

    routed = not options.no_namespaces and network.namespaces_are_allowed()
    if options.slow_links and not routed:
        parser.error("--slow-links needs network namespaces")
    where = "in network namespaces" if routed else "on loopback, WITHOUT PARTITIONS"
    print(f"faults: --seed {options.seed} --seconds {options.seconds:g}, {where}", flush=True)
    with ThreadPoolExecutor(len(names) if side_by_side else 1) as threads:
        results = list(threads.map(lambda name: run_and_check(name, options, routed), names))
    print(f"faults: {results.count(True)} passed, {results.count(False)} failed")
    sys.exit(not all(results))


if __name__ == "__main__":
    main()
