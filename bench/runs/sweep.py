"""Runs `kvtarn bench replay` in the fleet's shape, case by case, and holds the results to their targets.

It needs only Python and the binary. To spread the runs over N machines, give each the same flags and its own
`--share I/N`, and then `report` on all their files.
"""

import argparse
import collections
import contextlib
import itertools
import json
import re
import statistics
import subprocess
import sys
from pathlib import Path

WORKLOADS = "chat,agent,shared,scan,mix"
SERVERS, LINK_BYTES_PER_S = 8, 1.25e9  # The standard run's, at full scale.
SLACK = 1.25  # Of a p99, over the link limit or over its normal value.


def cases(scale: float) -> dict[str, tuple[int, str]]:
    """The flags of each, and about how many seconds it takes."""
    loads = {
        "load-30": (85, "--load=30% --poolfuls=8"),
        "load-50": (64, "--load=50%"),
        "clients-8": (70, "--load=50% --clients=8"),
        "load-70": (46, "--load=70%"),
        "surge-140": (55, "--load=50% --surge=2.8 --seconds=50"),
    }
    # A day's budget means nothing in a run of minutes. At the peak that kvtarn is designed for, one copy of
    # all that is published is 8 drive-writes a day, and the default budget is 3. So a run gets three eighths
    # of one copy's writes, which are taken to be half of what is offered.
    memory, ssd = 400e6 * scale, 8000e6 * scale
    writes_per_day = 3 / 8 * (0.5 * LINK_BYTES_PER_S * scale / 2) * 86400 / ssd
    budget = f"--memory={memory:.0f} --ssd={ssd:.0f} --node-flag=--ssd-writes-per-day={writes_per_day:.0f}"
    return {
        **loads,
        **{f"{name}/1": (seconds, f"{flags} --replicas=1") for name, (seconds, flags) in loads.items()},
        "load-50/2": (64, "--replicas=2"),
        "racks-5": (64, "--racks=5 --nodes=10"),
        "sockets-50": (64, "--store=sockets"),
        **{
            f"fault-{kind}": (42, f"--seconds=40 --fault={kind}:node@27")
            for kind in ("none", "kill", "pause", "slow", "link")
        },
        "slow-disks": (64, f"--disk-rate={LINK_BYTES_PER_S * scale / 4:.0f}"),
        **{f"budget{n}": (135, f"{budget} {n.replace('/', '--replicas=')}") for n in ("", "/1", "/2")},
    }


def run(args) -> int:
    chosen = {name: case for name, case in cases(args.scale).items() if re.fullmatch(args.cases, name)}
    runs = itertools.product(chosen, args.traffic.split(","), args.seeds.split(","))
    index, machines = map(int, args.share.split("/"))
    # The longest first, each to the machine that has least to do.
    shares = [[0, []] for _ in range(machines)]
    for each in sorted(runs, key=lambda each: -chosen[each[0]][0]):
        share = min(shares, key=lambda share: share[0])
        share[0] += chosen[each[0]][0] + 8
        share[1].append(each)
    seconds, mine = shares[index]
    print(f"{len(mine)} runs, about {seconds / 60:.0f} minutes", flush=True)

    complete = True
    for name, traffic, seed in [] if args.dry_run else mine:
        flags = [f"--scale={args.scale}", f"--seed={seed}", *chosen[name][1].split()]
        if Path(traffic).is_file():  # Its chunks must stay large enough for four pieces.
            flags += [traffic, f"--chunk-bytes={max(4, 1 / args.scale) * 2**20:.0f}"]
        else:
            flags += [f"--workload={traffic}"]
        print("==", name, *flags, flush=True)
        command = [args.binary, "bench", "replay", "--json", "--brief", *flags]
        if args.requests:
            command += [
                f"--requests={args.requests}/{name.replace('/', '_')}-{Path(traffic).stem}-{seed}.csv"
            ]
        if not (output := subprocess.run(command, stdout=subprocess.PIPE, text=True).stdout):
            complete = False
            continue
        result = {"case": name, "seed": int(seed), **json.loads(output)}
        for bulk in ("series", "counters", "answer_ms", "most_resident_bytes"):
            del result[bulk]
        with args.out.open("a") as out:
            print(json.dumps(result, separators=(",", ":")), file=out)
    return 0 if complete else 1


class Result:
    """One run, which can find the run of another case that had the same traffic."""

    def __init__(self, fields: dict, results: dict):
        self.fields, self.results = fields, results
        self.key = (fields["case"], fields["setup"]["traffic"], fields["seed"])

    def __getitem__(self, path: str) -> float:
        value = self.fields
        for name in path.split("."):
            value = value[name]
        return float(value)

    def counterpart(self, case: str) -> "Result":
        return self.results[(case, *self.key[1:])]


def points_under(ideal: str, of: str = ""):
    return lambda result: 100 * (result[f"hit_rate{of}.{ideal}"] - result[f"hit_rate{of}.bytes"])


def over_normal(path: str):
    return lambda result: result[path] / result.counterpart("fault-none")[path]


def plain_miss_p99_ms(result: Result) -> float:
    if result["plain_miss_ms.count"] == 0:  # Every prompt of some traces begins with the same chunk.
        raise KeyError
    return result["plain_miss_ms.p99"]


def after_surge(result: Result) -> float:
    return result["surge.p99_from_2_s_after_ms"] / result["surge.link_limit_from_2_s_after_ms"]


def recovered_share(result: Result) -> float:
    one, two = (result.counterpart(f"budget/{n}")["hit_rate.bytes"] for n in (1, 2))
    return (result["hit_rate.bytes"] - two) / (one - two)


# The cases, the figure, its path in a report or how to get it, and its target: at most, at least, or none.
STEADY, FAULTS = "(load-[35]0|clients-8|racks-5)(/.)?", "fault-(kill|pause|slow|link)"
NEAR, MAIN = f"<= {SLACK}", "load-50|racks-5"
FIGURES = [
    (STEADY, "p99 over the link limit", "p99_over_link_limit", NEAR),
    ("sockets-50|load-70.*|slow-disks", "p99 over the link limit", "p99_over_link_limit", ""),
    (STEADY, "points under the ideal LRU", points_under("ideal_lru"), "<= 2"),
    (STEADY, "share of Puts refused", "puts.refused_share", "<= 0.001"),
    ("load-70.*", "failed within the link limit", "restores.errors_within_link_limit", "<= 0"),
    ("load-70.*", "p99 of a plain miss, ms", plain_miss_p99_ms, "<= 10"),
    ("surge.*", "useful share of the links", "surge.useful_share_of_links", ">= 0.85"),
    ("surge.*", "seconds until normal", "surge.recovery_s", "<= 2"),
    ("surge.*", "p99 from 2 s after, over the link limit", after_surge, ""),
    (FAULTS, "other servers' p99 over normal", over_normal("fault.other_servers.p99_ms"), NEAR),
    (FAULTS, "other servers' failed restores", "fault.other_servers.errors", "<= 0"),
    ("fault-kill", "all servers' p99 over normal", over_normal("fault.p99_after_ms"), NEAR),
    ("fault-kill", "all servers' failed restores", "fault.errors", "<= 0"),
    ("fault-(none|kill)", "misses of saved data", "fault.misses_of_saved_data", "<= 0"),
    ("slow-disks", "failed restores", "restores.errors", "<= 0"),
    ("slow-disks", "points under the ideal LRU", points_under("ideal_lru"), ""),
    (MAIN, "points under 3/4 of raw", points_under("ideal_lru_three_quarters"), "<= 2"),
    (MAIN, "the same, largest tenth", points_under("ideal_lru_three_quarters", "_largest_tenth"), "<= 5"),
    ("load-50.*", "points under raw", points_under("ideal_lru_raw"), ""),
    ("load-50.*", "link bytes per byte published", "bytes_per_byte_published.on_links", ""),
    ("load-50.*", "SSD bytes per byte published", "bytes_per_byte_published.to_ssd", ""),
    ("budget.*", "hit rate", "hit_rate.bytes", ""),
    ("budget", "share of one copy's lead recovered", recovered_share, ">= 0.667"),
]


def meets(value: float, target: str) -> bool:
    return not target or (
        value <= float(target[2:]) if target.startswith("<=") else value >= float(target[2:])
    )


def report(args) -> int:
    results = {}
    for line in itertools.chain.from_iterable(path.read_text().splitlines() for path in args.files):
        result = Result(json.loads(line), results)
        results[result.key] = result
    traffics = sorted({traffic for _, traffic, _ in results})
    wrong = sum(result["wrong_chunks"] for result in results.values())
    print(f"{len(results)} runs, {wrong:.0f} wrong chunks. A cell is its worst seed, bold if it misses.\n")
    print(
        "| Case | Figure | Target | Runs that meet it | Median |", " | ".join(t[:12] for t in traffics), "|"
    )
    print("|---|---|---|" + "--:|" * (2 + len(traffics)))

    all_met = wrong == 0
    for case, (pattern, name, figure, target) in itertools.product(cases(1), FIGURES):
        values = collections.defaultdict(list)
        for result in results.values():
            if result.key[0] == case and re.fullmatch(pattern, case):
                with contextlib.suppress(KeyError, ZeroDivisionError):  # It has nothing to compare with.
                    values[result.key[1]].append(figure(result) if callable(figure) else result[figure])
        if not (every := list(itertools.chain(*values.values()))):
            continue
        met = sum(meets(value, target) for value in every)
        all_met &= met == len(every)
        pick = min if target.startswith(">") or name.startswith("hit") else max
        worst = [pick(values[traffic], default=None) for traffic in traffics]
        cells = ["" if w is None else f"{w:.3g}" if meets(w, target) else f"**{w:.3g}**" for w in worst]
        row = [
            case,
            name,
            target,
            f"{met} of {len(every)}" if target else "",
            f"{statistics.median(every):.3g}",
        ]
        print("|", " | ".join(row + cells), "|")
    return 0 if all_met else 1


def main() -> int:
    parser = argparse.ArgumentParser(prog="./dev measure sweep", description=__doc__)
    commands = parser.add_subparsers(required=True)
    runner = commands.add_parser("run", help="run cases, one at a time")
    runner.set_defaults(act=run)
    runner.add_argument("out", type=Path, help="append each run's report to this file, one a line")
    runner.add_argument(
        "--cases", default=".*", help=f"a regular expression for some of: {' '.join(cases(1))}"
    )
    runner.add_argument("--traffic", default=WORKLOADS, help="workloads and trace files, separated by commas")
    runner.add_argument("--seeds", default="1,2,3")
    runner.add_argument("--scale", type=float, default=1, help="1 needs 32 cores, 0.25 needs 8")
    runner.add_argument("--share", default="0/1", metavar="I/N", help="run the Ith of N shares, from 0")
    runner.add_argument("--binary", default=Path(__file__).resolve().parents[1] / "build/release/kvtarn")
    runner.add_argument("--requests", type=Path, metavar="FOLDER", help="keep each run's table of requests")
    runner.add_argument("--dry-run", action="store_true", help="only say how long it would take")
    reporter = commands.add_parser("report", help="print a table; the exit code is 1 if a target is missed")
    reporter.set_defaults(act=report)
    reporter.add_argument("files", type=Path, nargs="+")
    args = parser.parse_args()
    return args.act(args)


if __name__ == "__main__":
    sys.exit(main())
