"""Measures what restarts and the wheel cost, and prints one JSON object for each result."""

import argparse
import functools
import json
import os
import re
import select
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import BINARY, MIB, Pool, wait_until

KEPT_FIGURES = (
    "valid",
    "setup/scale",
    "wait_ms/p50",
    "wait_ms/p99",
    "link_limit_ms/p99",
    "hit_rate/bytes",
    "wrong_chunks",
    "restores/count",
    "restores/errors",
    "restores/misses_of_saved_data",
    "puts",
    "cpu_s_per_gb",
    "harness/other_busy_cores",
)


def arguments_of(pid: int) -> list[str]:
    """Empty once the process has ended."""
    try:
        return Path(f"/proc/{pid}/cmdline").read_text().split("\0")[:-1]
    except OSError:
        return []


def restart_in_place(folder: Path, name: str) -> None:
    """What `kvtarn roll` runs: stops a replay's node, and starts it again in the same namespaces."""
    pid = int((folder / f"{name}.pid").read_text())
    command = arguments_of(pid)
    network, mounts = (os.open(f"/proc/{pid}/ns/{kind}", os.O_RDONLY) for kind in ("net", "mnt"))
    ended = os.pidfd_open(pid)
    os.kill(pid, signal.SIGTERM)
    select.select([ended], [], [])
    enter = ["nsenter", f"--net=/proc/self/fd/{network}", f"--mount=/proc/self/fd/{mounts}"]
    with open(folder / f"{name}.log", "w") as log:
        node = subprocess.Popen([*enter, *command], pass_fds=(network, mounts), stdout=log, stderr=log)
    (folder / f"{name}.pid").write_text(str(node.pid))


def roll(program: Path, bench: subprocess.Popen, folder: Path, after_s: float) -> float:
    """Restarts all of a running replay's nodes, and returns how many seconds that took."""

    def children() -> dict[int, list[str]]:
        assert bench.poll() is None, "the replay ended before the roll"
        pids = Path(f"/proc/{bench.pid}/task/{bench.pid}/children").read_text().split()
        return {int(pid): arguments_of(int(pid)) for pid in pids}

    # Its clients are copies of itself, which it makes once the pool is up.
    wait_until(lambda: list(children().values()).count(arguments_of(bench.pid)) > 2, "its clients", 180)
    time.sleep(after_s)
    for pid, command in children().items():
        if command[1:2] == ["node"]:
            flags = dict(flag.split("=", 1) for flag in command if "=" in flag)
            (folder / f"{flags['--name']}.pid").write_text(str(pid))
    began = time.monotonic()
    in_switch = ["nsenter", "--net", f"--target={bench.pid}"]
    restart = f'{sys.executable} {__file__} restart {folder} "$1"'
    rolling = [program, "roll", "--nodes-only", f"--address={flags['--address']}", "--timeout=1m"]
    subprocess.run([*in_switch, *rolling, "--run", restart], check=True, stdout=sys.stderr)
    return time.monotonic() - began


def replay(options: argparse.Namespace) -> None:
    """kvtarn bench replay, with whatever flags follow; with --roll, every node restarts during it"""
    command = [options.program, "bench", "replay", "--json", *options.others]
    result = {"label": options.label, "flags": options.others}
    with (
        tempfile.TemporaryDirectory(prefix="kvtarn-roll-") as name,
        subprocess.Popen(command, stdout=subprocess.PIPE) as bench,
    ):
        try:
            if options.roll is not None:
                result["roll_s"] = round(roll(options.program, bench, Path(name), options.roll), 1)
            report = json.loads(bench.communicate()[0])
        finally:
            bench.terminate()
            for pid in (int(file.read_text()) for file in Path(name).glob("*.pid")):
                if arguments_of(pid)[1:2] == ["node"]:
                    os.kill(pid, signal.SIGKILL)
    result |= {path: functools.reduce(dict.get, path.split("/"), report) for path in KEPT_FIGURES}
    print(json.dumps(result), flush=True)


def node(options: argparse.Namespace) -> None:
    """how long one full node is away, from SIGTERM until the pool is healthy"""
    chunk, name = bytes(options.chunk_mib * MIB), "store-a"
    keys = [f"key-{number}" for number in range(options.gib * 1024 // options.chunk_mib * 9 // 10)]
    with tempfile.TemporaryDirectory(prefix="kvtarn-restart-") as folder:
        pool = Pool(Path(folder), nodes=1, replicas=1, memory=f"{options.gib}GiB")
        try:
            pool.up()
            client = pool.client()
            with ThreadPoolExecutor(4) as threads:
                list(threads.map(lambda key: client.put(key, chunk), keys))
            for _ in range(3):
                began = time.monotonic()
                pool.restart(name)
                pool.wait_healthy()
                away_s = round(time.monotonic() - began, 1)
                log = (pool.dir / name / "log").read_text()
                save_ms, load_ms = map(int, re.findall(r"memory is.*took_ms=(\d+)", log)[-2:])
                kept = sum(client.lookup([key]) for key in keys)
                result = {"memory_gib": options.gib, "objects": len(keys), "kept": kept, "away_s": away_s}
                print(json.dumps(result | {"save_ms": save_ms, "load_ms": load_ms}), flush=True)
        finally:
            pool.close()


def main() -> None:
    if sys.argv[1:2] == ["restart"]:
        return restart_in_place(Path(sys.argv[2]), sys.argv[3])
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    command = commands.add_parser("replay", help=replay.__doc__)
    command.add_argument("--program", type=Path, default=BINARY, help="another kvtarn, such as the wheel's")
    command.add_argument("--roll", type=float, metavar="SECONDS", help="when to begin; it needs root")
    command.add_argument("--label", default="", help="to tell the result from others")
    command = commands.add_parser("node", help=node.__doc__)
    command.add_argument("--gib", type=int, default=16, help="its memory")
    command.add_argument("--chunk-mib", type=int, default=4)
    options, options.others = parser.parse_known_args()
    {"replay": replay, "node": node}[options.command](options)


if __name__ == "__main__":
    main()
