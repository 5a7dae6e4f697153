"""The small run: a slice of the main job of 1,820 servers, on 120. It prints a line for each case and slice.

A run takes five cores and 8 GB, and as many go side by side as this process has cores and memory for. Flags
that it does not know go to the benchmark, in place of the run's own. Write them as --load=40%.
It exits with 1 if a run fails or reads a wrong byte. With --binary, python3 alone can run it.
"""

import argparse
import csv
import json
import os
import queue
import statistics
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from slicing import Request, slice_of
from small_run_figures import Report, costs, line, over_limit
from watched_replay import RunFailed, WatchedReplay, output_of

CORES_EACH = 5
BYTES_EACH = 8e9
# All namespaces share one table of neighbours, in which a link takes two places.
MOST_NEIGHBOURS = Path("/proc/sys/net/ipv4/neigh/default/gc_thresh3")
LINKS = "--link=0.005 --mtu=9000 --load=50%"
LARGE_FLEET = f"""{LINKS} --dump --store=sockets --parts=1820 --part=0 --start-at=1 --address=127.0.0.1:1
    --memory=44000000 --seconds=60 --scale=0.01"""
SMALL_FLEET = f"""{LINKS} --link-queue=200000 --memory=32MB --buffers=24MB --timeout=40s --client-threads=1
    --near-copies=false --scale=1"""
SERVERS = "--meta-flag=--least-piece=4096 --node-flag=--threads=1"
TOKEN = "a-token-for-the-small-run"
CASES = {
    "plain": "",
    "sockets": "--store=sockets --memory=25600000",  # What parity leaves of the memory.
    "full": "",
    # The quota is never reached, or the ideal LRU would have more room than the tenant.
    "quota": f"--token={TOKEN} --narrow-token --quota=0.8",
    "near": "--near-copies=true",
}


def parse() -> tuple[argparse.Namespace, list[str]]:
    parser = argparse.ArgumentParser(prog="./dev measure slice", description=__doc__, allow_abbrev=False)
    parser.add_argument("--cases", default=",".join(CASES), help="by default all: %(default)s")
    parser.add_argument("--slices", default="6", help="such as 4,5,6; each is less than --step")
    parser.add_argument("--step", type=int, default=15, help="a slice has one prompt in so many")
    parser.add_argument("--nodes", type=int, default=120, help="times --step, it should be about 1,820")
    parser.add_argument("--seed", type=int, default=1, help="of the large fleet's traffic")
    parser.add_argument("--binary", default="build/release/kvtarn", help="with its kvtarn-bench beside it")
    parser.add_argument("--out", type=Path, help="keep each run's report and requests in this folder")
    args, flags = parser.parse_known_args()
    args.cases, args.slices = args.cases.split(","), args.slices.split(",")
    if unknown := set(args.cases) - set(CASES):
        parser.error(f"there is no case named {min(unknown)}")
    if not all(offset.isdecimal() and int(offset) < args.step for offset in args.slices):
        parser.error(f"--slices must be from 0 to {args.step - 1}")
    if loose := [flag for flag in flags if not flag.startswith("--")]:
        parser.error(f"join '{loose[0]}' to its flag, as in --load=40%")
    if not os.access(args.binary, os.X_OK):
        parser.error(f"there is no program at {args.binary}")
    return args, flags


def shares_of_cores(servers: int) -> list[list[int]]:
    cores = sorted(os.sched_getaffinity(0))
    free_bytes = 1024 * int(Path("/proc/meminfo").read_text().partition("MemAvailable:")[2].split()[0])
    count = min(len(cores) // CORES_EACH, int(free_bytes / BYTES_EACH))
    if MOST_NEIGHBOURS.exists():
        count = min(count, int(MOST_NEIGHBOURS.read_text()) // (2 * servers))
    return [cores[i * CORES_EACH : (i + 1) * CORES_EACH] for i in range(max(count, 1))]


def play(args: argparse.Namespace, flags: list[str], case: str, trace: list[Request], folder: Path) -> Report:
    by_name = {flag.partition("=")[0]: flag for flag in [*f"{SMALL_FLEET} {CASES[case]}".split(), *flags]}
    (folder / "trace.jsonl").write_text("".join(json.dumps(request) + "\n" for request in trace))
    command = [args.binary, "bench", "replay", str(folder / "trace.jsonl"), f"--nodes={args.nodes}", "--json"]
    command += [*by_name.values(), *SERVERS.split(), f"--requests={folder}/requests.csv"]
    readings = []
    with (
        (folder / "report.json").open("w") as out,
        (folder / "log").open("w") as log,
        subprocess.Popen(command, stdout=out, stderr=log) as process,
    ):
        try:
            if "--store" not in by_name:
                replay = WatchedReplay(args.binary, process, args.nodes)
                replay.await_nodes()
                if case == "full":
                    replay.fill(trace, folder)
                readings = replay.watch(TOKEN)
            process.wait()
        except RunFailed as failure:
            raise RunFailed(f"{failure}\n{(folder / 'log').read_text()[-500:]}") from None
        finally:
            process.kill()
    if not (text := (folder / "report.json").read_text()):
        raise RunFailed((folder / "log").read_text()[-500:])
    report: Report = json.loads(text) | {"exit_code": process.returncode}
    if readings:
        report |= costs(report, csv.DictReader((folder / "requests.csv").read_text().splitlines()), readings)
    (folder / "report.json").write_text(json.dumps(report))
    return report


def main() -> int:
    args, flags = parse()
    dumped = output_of(args.binary, "bench", "replay", *LARGE_FLEET.split(), f"--seed={args.seed}")
    large = [json.loads(request) for request in dumped.splitlines()]
    free_cores: queue.Queue[list[int]] = queue.Queue()
    for cores in shares_of_cores(args.nodes):
        free_cores.put(cores)

    def run(case: str, offset: str) -> Report | None:
        title = f"{case} {offset}"
        folder = Path(tempfile.mkdtemp(prefix=f"{case}-{offset}-", dir=args.out or scratch))
        trace = list(slice_of(large, args.nodes, args.step, int(offset)))
        os.sched_setaffinity(0, cores := free_cores.get())  # Of this thread, and of all that it starts.
        try:
            report = play(args, flags, case, trace, folder)
        except RunFailed as failure:
            print(f"{title}: FAILED: {failure}", flush=True)
            return None
        finally:
            free_cores.put(cores)
        print(f"{title}: {'FAILED; ' * bool(report['exit_code'])}{line(report)}\n", end="", flush=True)
        return None if report["exit_code"] else report

    if args.out:
        args.out.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory() as scratch, ThreadPoolExecutor(free_cores.qsize()) as threads:
        runs = [threads.submit(run, case, offset) for case in args.cases for offset in args.slices]
        try:
            reports = [each.result() for each in runs]
        finally:
            threads.shutdown(cancel_futures=True)
    ratios = [over_limit(report) for report in reports if report and "carried" in report]
    if len(ratios) > 1:
        print(f"kvtarn's median p99 over the limit: {statistics.median(ratios):.2f}")
    return 0 if all(reports) else 1


if __name__ == "__main__":
    sys.exit(main())
