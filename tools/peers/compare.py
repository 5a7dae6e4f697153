"""Replays the same traffic against kvtarn and its peers, one after another, and prints a table.

Run it through tools/compare. Flags that it does not know go to `kvtarn bench replay`, such as --load and
--seconds.
"""

import argparse
import contextlib
import json
import os
import random
import signal
import socket
import subprocess
import sys
import sysconfig
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).resolve().parent
BUILD = HERE.parents[1] / "build/release"
PACKAGES = Path(sysconfig.get_path("platlib"))

MOONCAKE_VARIABLES = {
    "MC_TCP_ENABLE_CONNECTION_POOL": "1",
    "MC_TCP_SLICE_SIZE": str(1 << 20),
    "GLIBC_TUNABLES": "glibc.malloc.hugetlb=1",
    "GLOG_minloglevel": "2",
    "PYTHONPATH": f"{HERE}:{PACKAGES}",
}
MOONCAKE_MASTER_FLAGS = [
    "--default_kv_lease_ttl=2000",
    "--eviction_high_watermark_ratio=0.95",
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
    "disable-thp": "no",
    # After a large SET, a connection keeps a buffer of that size, which counts as cache until it is swept.
    "hz": "500",
}


class Servers(contextlib.ExitStack):
    """The processes of one store, which end with the `with` block."""

    def __init__(self, log):
        super().__init__()
        self.log = log
        self.pid_flags = []

    def start(self, role, command, variables, **options):
        # The scheduler may share the cores out by session, and each of kvtarn's servers has its own.
        options = {"stdout": self.log, "stderr": self.log, "start_new_session": True, **options}
        process = self.enter_context(subprocess.Popen(command, env=os.environ | variables, **options))
        self.callback(process.kill)
        self.pid_flags += ["--pid", f"{role}={process.pid}"]
        return process


def await_port(port):
    for _ in range(600):
        with socket.socket() as probe:
            if probe.connect_ex(("127.0.0.1", port)) == 0:
                return
        time.sleep(0.05)
    sys.exit(f"compare: nothing listens on port {port}; see {BUILD}/compare-*.log")


def start_mooncake(servers, args):
    port = 20051
    master = [PACKAGES / "mooncake/mooncake_master", f"--rpc_port={port}", *MOONCAKE_MASTER_FLAGS]
    servers.start("meta", master, MOONCAKE_VARIABLES)
    await_port(port)
    node = [sys.executable, HERE / "mooncake_peer.py", f"127.0.0.1:{port}", str(args.memory)]
    nodes = [
        servers.start("node", node, MOONCAKE_VARIABLES, stdout=subprocess.PIPE) for _ in range(args.nodes)
    ]
    if not all(b"ready\n" in process.stdout for process in nodes):
        sys.exit(f"compare: a Mooncake storage process did not start; see {servers.log.name}")
    return [
        "--store",
        BUILD / "tools/peers/mooncake.so",
        "--address",
        f"127.0.0.1:{port}",
    ], MOONCAKE_VARIABLES


def prefault_redis(port, memory):
    """Has a server touch all the memory that it will need, buffers included, as the other stores do."""
    value_bytes = 200 * 10**6
    commands = [f"SETRANGE {i} {value_bytes} x" for i in range(memory * 7 // 4 // value_bytes + 1)]
    commands += [f"DEL {i}" for i in range(len(commands))] + [f"CONFIG SET maxmemory {memory}"]
    await_port(port)
    client = ["redis-cli", "-p", str(port)]
    subprocess.run(client, input="\n".join(commands), text=True, stdout=subprocess.DEVNULL, check=True)


def start_redis(servers, args):
    ports = range(16379, 16379 + args.nodes)
    for port in ports:
        settings = REDIS_SETTINGS | {"port": str(port)}
        flags = [word for name, value in settings.items() for word in (f"--{name}", value)]
        servers.start("node", ["redis-server", *flags], REDIS_VARIABLES)
    with ThreadPoolExecutor(args.nodes) as threads:
        list(threads.map(prefault_redis, ports, [args.memory] * args.nodes))
    addresses = ",".join(f"127.0.0.1:{port}" for port in ports)
    return ["--store", BUILD / "tools/peers/redis.so", "--address", addresses], {}


PEERS = {"mooncake": start_mooncake, "redis": start_redis}


def replay(store, traffic, seed, args):
    """One run on fresh servers. Returns its report, or None if there is none."""
    name, _, other_build = store.partition("=")
    command = [
        other_build or BUILD / "kvtarn",
        "bench",
        "replay",
        "--loopback",
        "--json",
        "--seed",
        str(seed),
    ]
    command += ["--nodes", str(args.nodes), "--memory", str(args.memory), *args.replay_flags]
    command += [traffic] if Path(traffic).is_file() else ["--workload", traffic]
    with open(BUILD / f"compare-{name}.log", "w") as log, Servers(log) as servers:
        flags, variables = PEERS[name](servers, args) if name in PEERS else ([], {})
        if name == "sockets":
            flags = ["--store", "sockets"]
        run = subprocess.run(
            command + flags + servers.pid_flags,
            env=os.environ | variables,
            stdout=subprocess.PIPE,
            stderr=log if name in PEERS else None,
            text=True,
        )
    reports = [json.loads(line) for line in run.stdout.splitlines() if line.startswith("{")]
    if not reports:
        print(f"compare: no result for {name} on {traffic}; see {log.name}", file=sys.stderr)
        return None
    reports[0]["setup"]["store"] = name
    return reports[0]


COLUMNS = {
    "traffic": lambda r: r["setup"]["traffic"][:9],
    "store": lambda r: r["setup"]["store"],
    "Gbit/s": lambda r: r["gbit_per_s"]["offered"],
    "p50 ms": lambda r: r["wait_ms"]["p50"],
    "p99 ms": lambda r: r["wait_ms"]["p99"],
    "floor ms": lambda r: r["floor"]["ms"],
    "p99/floor": lambda r: r["wait_floors"]["p99"],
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
    stores = "kvtarn,mooncake,redis,sockets"
    parser.add_argument("--stores", default=stores, help=f"of {stores}; or NAME=PATH, another kvtarn binary")
    parser.add_argument("--traffic", default="mix", help="workloads and trace files, separated by commas")
    parser.add_argument("--rounds", type=int, default=1, help="each has a seed of its own")
    parser.add_argument("--seed", type=int, default=random.randrange(1, 10**9), help="of the first round")
    parser.add_argument("--nodes", type=int, default=8, help="storage processes")
    parser.add_argument("--memory", type=int, default=2 * 10**9, help="of each, in bytes")
    parser.add_argument("--out", type=Path, help="append each run's report to this file, one a line")
    args, replay_flags = parser.parse_known_args()
    args.replay_flags = replay_flags
    args.stores = args.stores.split(",")
    for store in args.stores:
        if store not in stores.split(",") and "=" not in store:
            parser.error(f"there is no store named {store}")
    return args


def main():
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the servers are stopped.
    args = parse_args()
    complete = True
    print_row(COLUMNS)
    for round_number in range(args.rounds):
        first = round_number % len(args.stores)  # They take turns at going first.
        for traffic in args.traffic.split(","):
            for store in args.stores[first:] + args.stores[:first]:
                report = replay(store, traffic, args.seed + round_number, args)
                if report is None:
                    complete = False
                    continue
                print_row(cell(report) for cell in COLUMNS.values())
                if args.out:
                    with args.out.open("a") as out:
                        print(json.dumps(report, separators=(",", ":")), file=out)
    return 0 if complete else 1


if __name__ == "__main__":
    sys.exit(main())
