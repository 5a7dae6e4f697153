"""Prints a line of JSON for each step of a run on many machines, and on stderr a verdict and a table.

It exits with 1 if a machine did not finish well or a byte of the benchmark was wrong, and otherwise with 3 if
the checker objects.
"""

import argparse
import itertools
import json
import subprocess
import sys
from pathlib import Path
from typing import Any

import summary
from gauges import covering, lines_of, ratio
from time_spent import Machine, TimeSpent
from verdicts import Verdicts

Figures = dict[str, Any]
CHECKER_OBJECTS = 3


def load_between(first: Figures, last: Figures) -> Figures:
    grown = {name: last[name] - first[name] for name in first}
    return {
        "busy_share": ratio(grown["ticks"] - grown["idle"], grown["ticks"]),
        "packets_in_per_s": ratio(grown["rx_packets"], grown["at"]),
        "gbit_in_per_s": ratio(grown["rx_bytes"] * 8e-9, grown["at"]),
    }


def highest(rows: list[Figures]) -> Figures:
    return {name: round(max(row[name] for row in rows), 3) for name in rows[0]} if rows else {}


def load_of(machine: Path, begin: float, end: float) -> Figures:
    """The mean, and the peak of any interval. A round trip is to the first metadata machine."""
    lines = covering(lines_of(machine / "machine.load"), begin, end)
    pairs = list(itertools.pairwise(lines)) or [(lines[0], lines[0])]
    peaks = highest(list(itertools.starmap(load_between, pairs)))
    peaks["interval_s"] = max(last["at"] - first["at"] for first, last in pairs)
    trips = [line for line in lines_of(machine / "clock.offsets") if begin <= line["at"] <= end]
    peaks["round_trip_s"] = max((line["trip"] for line in trips), default=0)
    return load_between(lines[0], lines[-1]) | {f"peak_{name}": peak for name, peak in peaks.items()}


def busy_span(step: Figures, bench: Figures) -> tuple[float, float]:
    if (
        "longest_call_ms" in bench and step["kind"] == "crowd"
    ):  # It comes over a second, after two quiet ones.
        return step["start"] + 2, step["start"] + 3 + bench["longest_call_ms"] / 1e3
    return step["start"], step["start"] + bench.get("setup", {}).get("seconds", step["end"] - step["start"])


def measure_step(folder: Path, binary: Path, step: Figures) -> bool:
    """Adds its figures to the step. False if a byte was wrong."""
    bench, is_right = {}, True
    if records := sorted(folder.glob(f"*/{step['name']}.*.record")):
        table = [f"--requests={folder / step['name']}.csv"] * (step["kind"] not in ("crowd", "storm"))
        merged = subprocess.run(
            [binary, "bench", "merge", "--json", *table, *records], stdout=subprocess.PIPE, check=False
        )
        bench, is_right = json.loads(merged.stdout or "{}"), merged.returncode == 0
        if table and bench:
            step["time_spent"] = TimeSpent(folder, step).figures()
    machines = {path.parent for path in folder.glob("*/machine.load")}
    metas = {path.parent for path in folder.glob("*/meta-*.log")}
    span = busy_span(step, bench)
    loads = {machine: load_of(machine, *span) for machine in machines}
    for role, group in (("busiest_meta_machine", metas), ("busiest_rack_machine", machines - metas)):
        step[role] = highest([loads[machine] for machine in group])
    shape = json.loads(next(folder.glob("*/machine.shape")).read_text())
    packets = sum(loads[machine]["packets_in_per_s"] for machine in metas)
    step["meta_packets_per_node_s"] = round(packets / shape["nodes"] / len(shape["racks"]), 1)
    stolen = (Machine(machine, 0).core_shares(*span)["steal"] for machine in machines)
    step |= {"most_stolen": round(max(stolen), 3), "bench": bench}
    return is_right


def report(folder: Path, binary: Path) -> int:
    """Returns the exit status."""
    steps = [json.loads(path.read_text()) for path in sorted(folder.glob("*/*.step"))]
    verdicts = Verdicts(folder, steps)
    outcomes = [path.with_suffix(".finished").exists() for path in folder.glob("*/machine.load")]
    for step in steps:
        outcomes.append(measure_step(folder, binary, step))
        step |= verdicts.figures(step)
        print(json.dumps(step, separators=(",", ":")), flush=True)
    print(verdicts.page, summary.table(steps), sep="\n", file=sys.stderr)
    if not (steps and all(outcomes)):
        return 1
    return CHECKER_OBJECTS if any(step.get("checker", {}).get("violations") for step in steps) else 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="with each machine's --out as a folder in it")
    parser.add_argument("--binary", required=True, type=Path, help="the kvtarn that made the run")
    args = parser.parse_args()
    return report(args.folder, args.binary)


if __name__ == "__main__":
    sys.exit(main())
