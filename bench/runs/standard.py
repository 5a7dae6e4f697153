"""Makes the standard runs of corners.py, and prints a line of figures for each case.

Flags that it does not know go to the benchmark, in place of the run's own. Write them as --load=50%.
It exits with 1 if a run fails or reads a wrong byte.
"""

import argparse
import itertools
import json
import random
import re
import shlex
import subprocess
import sys
from pathlib import Path
from typing import Any

from corners import CORNERS, Corner
from harness import BINARY

Report = dict[str, Any]


def parse() -> tuple[argparse.Namespace, list[str]]:
    parser = argparse.ArgumentParser(prog="./dev measure", description=__doc__, allow_abbrev=False)
    parser.add_argument("runs", help=f"all, or some of {','.join(CORNERS)}")
    parser.add_argument("--cases", default=".*", type=re.compile, help="a pattern for their names")
    parser.add_argument("--stores", default="kvtarn", help="such as kvtarn,mooncake,redis,old=PATH/kvtarn")
    parser.add_argument("--rounds", type=int, default=1, help="each has a seed of its own")
    parser.add_argument("--seed", type=int, default=random.randrange(1, 10**9), help="of the first round")
    parser.add_argument("--out", type=Path, help="append each whole report to this file, one a line")
    args, flags = parser.parse_known_args()
    args.runs = list(CORNERS) if args.runs == "all" else args.runs.split(",")
    if unknown := set(args.runs) - set(CORNERS):
        parser.error(f"there is no run named {min(unknown)}; ./dev measure lists them")
    if loose := [flag for flag in flags if not flag.startswith("--")]:
        parser.error(f"join '{loose[0]}' to its flag, as in --load=50%")
    return args, flags


def command_for(corner: Corner, store: str) -> list[str] | None:
    """None if the store cannot make this run. A store given as NAME=PATH is another build of kvtarn."""
    if store == "kvtarn":
        return corner.command
    if other_build := store.partition("=")[2]:
        return [other_build, *corner.command[1:]] if corner.command[0] == str(BINARY) else None
    return corner.peer_command and [*corner.peer_command, f"--stores={store}"]


def overridden(command: list[str], flags: list[str]) -> list[str]:
    names = {flag.partition("=")[0] for flag in flags}
    return [word for word in command if word.partition("=")[0] not in names] + flags


def figure(report: Report, path: str) -> object:
    name, _, rest = path.partition("/")
    return figure(report.get(name, {}), rest) if rest else report.get(name)


def play(corner: Corner, title: str, command: list[str], out: Path | None) -> bool:
    ran = subprocess.run(command, capture_output=True, text=True, check=False)
    if ran.returncode != 0:
        print(f"{title}: FAILED: {shlex.join(command)}\n{ran.stderr[-2000:]}", flush=True)
    if ran.stdout.startswith("{"):
        report = json.loads(ran.stdout)
        figures = {label: figure(report, path) for label, path in corner.figures.items()}
        shown = "; ".join(f"{label} {value}" for label, value in figures.items() if value is not None)
        print(f"{title}: {shown}", flush=True)
        if out:
            with out.open("a") as file:
                print(json.dumps({"run": title} | report, separators=(",", ":")), file=file)
    return ran.returncode == 0


def main() -> int:
    args, flags = parse()
    stores, outcomes = args.stores.split(","), []
    for seed in range(args.seed, args.seed + args.rounds):
        for name in args.runs:
            corner = CORNERS[name]
            for case, store in itertools.product(filter(args.cases.fullmatch, corner.cases), stores):
                command = command_for(corner, store)
                if command is None:
                    continue
                command = overridden(command, corner.cases[case].split()) + [f"--seed={seed}"] * corner.seeded
                title = " ".join(filter(None, [name, case, store, f"seed {seed}" * corner.seeded]))
                outcomes.append(play(corner, title, overridden(command, flags), args.out))
        stores.append(stores.pop(0))  # They take turns at going first.
    if not outcomes:
        sys.exit("./dev measure: these runs have no such case, or none for these stores")
    return 0 if all(outcomes) else 1


if __name__ == "__main__":
    sys.exit(main())
