"""What each test uses of the machine. As a program, this copies a run's figures into tests/weights.txt."""

import json
import sys
from dataclasses import dataclass
from pathlib import Path

TREE = Path(__file__).resolve().parents[2]
LOGS = TREE / "build/logs"
WEIGHTS = TREE / "tests/weights.txt"
HEADING = "# Test, wall seconds, CPU seconds, most MiB. `./dev weigh` refreshes this from the last run.\n"


@dataclass(frozen=True)
class Usage:
    wall_s: float
    cpu_s: float
    memory_mib: float

    @property
    def cores(self) -> float:
        return self.cpu_s / max(self.wall_s, 1)


# More than most tests use, so a new test starts early and has room.
UNKNOWN = Usage(wall_s=120, cpu_s=150, memory_mib=4096)


@dataclass(frozen=True)
class Result:
    passed: bool
    began: float  # Unix time.
    usage: Usage


def lines_of(path: Path) -> list[list[str]]:
    """The words of each line that is neither empty nor a comment."""
    return [line.split() for line in path.read_text().splitlines() if line.strip() and line[0] != "#"]


def read_weights() -> dict[str, Usage]:
    return {name: Usage(*map(float, figures)) for name, *figures in lines_of(WEIGHTS)}


def read_results(logs: Path = LOGS) -> dict[str, Result]:
    """The latest result of each test."""
    records = {path.stem: json.loads(path.read_text()) for path in logs.glob("*.json")}
    return {name: Result(one["passed"], one["began"], Usage(**one["usage"])) for name, one in records.items()}


def refresh(logs: Path) -> None:
    measured = {name: result.usage for name, result in read_results(logs).items() if result.passed}
    present = (logs / "names").read_text().split()
    rows = [
        f"{name:56} {usage.wall_s:6.1f} {usage.cpu_s:7.1f} {usage.memory_mib:6.0f}\n"
        for name, usage in sorted((read_weights() | measured).items())
        if name in present
    ]
    WEIGHTS.write_text(HEADING + "".join(rows))


if __name__ == "__main__":
    refresh(Path(sys.argv[1]) if sys.argv[1:] else LOGS)
