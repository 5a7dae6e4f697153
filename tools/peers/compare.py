"""Replays the same traffic against kvtarn and its peers, one after another, and prints a table.

Run it through tools/compare. Flags that it does not know go to `kvtarn bench replay`, such as --load and
--seconds.
"""

import argparse
import json
import os
import random
import subprocess
import sys
import sysconfig
from pathlib import Path

HERE = Path(__file__).resolve().parent
BUILD = HERE.parents[1] / "build/release"
PACKAGES = Path(sysconfig.get_path("platlib"))

MOONCAKE_VARIABLES = {
    "GLIBC_TUNABLES": "glibc.malloc.hugetlb=1",
    "GLOG_minloglevel": "2",
    "PYTHONPATH": f"{HERE}:{PACKAGES}",
}
MOONCAKE_MASTER_FLAGS = [
    "--default_kv_lease_ttl=2000",
    "--eviction_high_watermark_ratio=0.92",
    "--eviction_ratio=0.02",
    "--enable_metric_reporting=false",
]
# Its allocator keeps freed memory, on huge pages, in place of faulting every value in afresh.
REDIS_VARIABLES = {
    "MALLOC_CONF": "thp:always,oversize_threshold:0,dirty_decay_ms:-1,lg_extent_max_active_fit:63",
}
REDIS_SETTINGS = {
    "save": "",
    "appendonly": "no",
    "maxmemory-policy": "allkeys-lru",
    "maxmemory-samples": "10",
    "protected-mode": "no",
    "disable-thp": "no",
    # After a large SET, a connection keeps a buffer of that size, which counts as cache until it is swept.
    "hz": "500",
}

MOONCAKE_PORT, REDIS_PORT = 20051, 16379


def then_ready(port: str, preparation: str = "true") -> str:
    """A script that says "ready" in the background, once the port is listened on and prepared."""
    listens = f"ss -Hltn sport = :{port} | grep -q ."
    return f"(until {listens}; do sleep 0.05; done; {preparation}; echo ready) &"


def congestion_control(args) -> str:
    """A script that sets it on a route, since the system may keep it from being a namespace's default."""
    route = "local 127.0.0.1 dev lo table local" if args.loopback else "$(ip route show default)"
    return f"ip route replace {route} congctl {args.congestion_control};"


def mooncake(args, placement: str) -> tuple[list, dict]:
    master = f"{'127.0.0.1' if args.loopback else '10.0.0.1'}:{MOONCAKE_PORT}"
    settings = " ".join(MOONCAKE_MASTER_FLAGS + args.mooncake_flag)
    meta = f"{PACKAGES}/mooncake/mooncake_master --rpc_port={MOONCAKE_PORT} {settings}"
    node = f"{sys.executable} {HERE}/mooncake_peer.py {master} $CAPACITY $INDEX"
    flags = ["--store", BUILD / "tools/peers/mooncake.so", "--address", master]
    flags += ["--start", f"meta={then_ready(MOONCAKE_PORT)} exec {meta}"]
    flags += ["--start", f"node={congestion_control(args)} exec {node}"]
    return flags, MOONCAKE_VARIABLES | {
        "PLACEMENT": placement,
        "CALLS": str(args.mooncake_calls or (8 if args.loopback else 4)),
    }


def redis(args) -> tuple[list, dict]:
    port = f"$(({REDIS_PORT} + INDEX))"
    # It touches all the memory that it will need, buffers included, as the other stores do.
    values = "$(seq $((CAPACITY * 5 / 4 / 100000000 + 2)))"
    fill = (
        f"for i in {values}; do echo SETRANGE $i 100000000 x; done; for i in {values}; do echo DEL $i; done"
    )
    prefault = f"({fill}; echo CONFIG SET maxmemory $CAPACITY) | redis-cli -p {port} >/dev/null"
    settings = " ".join(f"--{name} '{value}'" for name, value in REDIS_SETTINGS.items())
    node = (
        f"{congestion_control(args)} {then_ready(port, prefault)} exec redis-server --port {port} {settings}"
    )
    hosts = ["127.0.0.1" if args.loopback else f"10.1.{i}.2" for i in range(args.nodes)]
    addresses = ",".join(f"{host}:{REDIS_PORT + i}" for i, host in enumerate(hosts))
    flags = ["--store", BUILD / "tools/peers/redis.so", "--address", addresses, "--start", f"node={node}"]
    return flags, REDIS_VARIABLES


STORES = {
    "kvtarn": lambda args: ([], {}),
    "kvtarn-1": lambda args: (["--replicas", "1"], {}),
    "kvtarn-2": lambda args: (["--replicas", "2"], {}),
    "mooncake": lambda args: mooncake(args, "anywhere"),
    "mooncake-local": lambda args: mooncake(args, "local"),
    "redis": redis,
    "local": lambda args: (["--store", "local"], {}),
    "sockets": lambda args: (["--store", "sockets"], {}),
}


def replay(store, traffic, seed, args):
    """One run on fresh servers. Returns its report, or None if there is none."""
    name, _, other_build = store.partition("=")
    command = [other_build or BUILD / "kvtarn", "bench", args.benchmark, "--json"]
    command += ["--nodes", str(args.nodes), *args.replay_flags]
    if args.benchmark == "replay":
        command += ["--seed", str(seed)]
        command += [traffic] if Path(traffic).is_file() else ["--workload", traffic]
    # A build from before there were links has only the one shape.
    if args.loopback and b"--loopback" in subprocess.check_output([*command[:3], "--help"]):
        command += ["--loopback"]
    flags, variables = ([], {}) if other_build else STORES[name](args)
    with open(BUILD / f"compare-{name}.log", "w") as log:
        env = os.environ | variables
        run = subprocess.run(command + flags, env=env, stdout=subprocess.PIPE, stderr=log, text=True)
    reports = [json.loads(line) for line in run.stdout.splitlines() if line.startswith("{")]
    if not reports:
        print(f"compare: no result for {name} on {traffic}; see {log.name}", file=sys.stderr)
        return None
    reports[0].setdefault("setup", {})["store"] = name
    return reports[0]


COLUMNS = {
    "traffic": lambda r: r["setup"]["traffic"][:9],
    "store": lambda r: r["setup"]["store"].replace("mooncake-", "mc-"),
    "Gbit/s": lambda r: r["gbit_per_s"]["offered"],
    "p50 ms": lambda r: r["wait_ms"]["p50"],
    "p99 ms": lambda r: r["wait_ms"]["p99"],
    # The link limit's p99, or on loopback the floor.
    "limit ms": lambda r: r["floor"]["ms"] if "floor" in r else r["link_limit_ms"]["p99"],
    "p99/limit": lambda r: r["wait_floors"]["p99"] if "floor" in r else r["p99_over_link_limit"],
    "failed": lambda r: r["restores"]["errors"],
    "hits": lambda r: r["hit_rate"]["bytes"],
    "ideal": lambda r: r["hit_rate"]["ideal_lru"],
    "refused": lambda r: r["puts"]["refused_share"],
    "noise": lambda r: r["harness"]["other_busy_cores"],
    "CPU-s/GB": lambda r: r["cpu_s_per_gb"]["total"],
    "valid": lambda r: "WRONG" if r["wrong_chunks"] else "yes" if r["valid"] else "no",
}


def print_row(cells):
    print(" ".join(f"{cell!s:>9}" for cell in cells), flush=True)


def parse_args():
    parser = argparse.ArgumentParser(prog="tools/compare", description=__doc__, allow_abbrev=False)
    known = f"of {', '.join(STORES)}; or NAME=PATH, another kvtarn binary"
    parser.add_argument("--stores", default="kvtarn,mooncake,redis,sockets", help=known)
    parser.add_argument("--traffic", default="mix", help="workloads and trace files, separated by commas")
    parser.add_argument("--rounds", type=int, default=1, help="each has a seed of its own")
    parser.add_argument("--seed", type=int, default=random.randrange(1, 10**9), help="of the first round")
    parser.add_argument("--nodes", type=int, default=8, help="servers")
    parser.add_argument("--loopback", action="store_true", help="give them no links")
    parser.add_argument("--congestion-control", default="cubic", help="of Mooncake's and Redis's servers")
    parser.add_argument("--mooncake-calls", type=int, help="restores that each of its clients has in flight")
    parser.add_argument("--mooncake-flag", action="append", default=[], help="for its master")
    parser.add_argument("--out", type=Path, help="append each run's report to this file, one a line")
    parser.add_argument("--benchmark", choices=("replay", "rate"), default="replay")
    parser.add_argument("--json", action="store_true", help="print each run's report, in place of the table")
    args, replay_flags = parser.parse_known_args()
    args.json |= args.benchmark != "replay"
    args.replay_flags = replay_flags
    args.stores = args.stores.split(",")
    for store in args.stores:
        if store not in STORES and "=" not in store:
            parser.error(f"there is no store named {store}")
    return args


def main():
    args = parse_args()
    complete = True
    if not args.json:
        print_row(COLUMNS)
    for round_number in range(args.rounds):
        first = round_number % len(args.stores)  # They take turns at going first.
        for traffic in args.traffic.split(","):
            for store in args.stores[first:] + args.stores[:first]:
                report = replay(store, traffic, args.seed + round_number, args)
                if report is None:
                    complete = False
                    continue
                complete &= not report["wrong_chunks"]
                if args.json:
                    print(json.dumps(report), flush=True)
                else:
                    print_row(cell(report) for cell in COLUMNS.values())
                if args.out:
                    with args.out.open("a") as out:
                        print(json.dumps(report, separators=(",", ":")), file=out)
    return 0 if complete else 1


if __name__ == "__main__":
    sys.exit(main())
