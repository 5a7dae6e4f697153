"""Notes how busy a machine is, so that a report can say whether it was the limit."""

import bisect
import contextlib
import itertools
import json
import re
import subprocess
import time
from collections import Counter
from pathlib import Path
from typing import Any

import clocks

INTERVAL_S = 0.25
_DETAIL_S = 0.5
_PROGRAMS = ("kvtarn", "kvtarn-bench", "etcd")
_CORE_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")

Reading = dict[str, Any]


def lines_of(path: Path) -> list[Reading]:
    """A machine may have ended in the middle of its last."""
    return [json.loads(line) for line in path.read_text().split("\n")[:-1]]


def covering(readings: list[Reading], begin: float, end: float) -> list[Reading]:
    """Those in the span. If it is short or the machine busy there may be under two, and the next join."""
    times = [reading["at"] for reading in readings]
    first, past = bisect.bisect_left(times, begin), bisect.bisect_right(times, end)
    return readings[first:past] if past - first >= 2 else readings[max(first - 1, 0) : past + 1]


def ratio(part: float, whole: float) -> float:
    return float(part / whole) if whole else 0.0


def note_load(peer: str, folder: Path) -> None:
    """For ever. The traffic is that of the device that leads to the peer."""
    device = json.loads(subprocess.check_output(["ip", "-json", "route", "get", peer]))[0]["dev"]
    with (folder / "machine.load").open("a") as file:
        while True:
            ticks = [int(word) for word in Path("/proc/stat").read_text().split()[1:9]]
            line = {"at": round(time.time(), 3), "ticks": sum(ticks), "idle": ticks[3] + ticks[4]}
            counts = Path("/proc/net/dev").read_text().partition(f"{device}:")[2].split(maxsplit=2)
            line |= {"rx_bytes": int(counts[0]), "rx_packets": int(counts[1])}
            print(json.dumps(line, separators=(",", ":")), file=file, flush=True)
            time.sleep(INTERVAL_S)


def note_details(folder: Path) -> None:
    """For ever: what the cores, the disks and each program did, and the bytes on each server's link."""
    with (folder / "machine.details").open("a") as file:
        for turn in itertools.count():
            ticks = map(int, Path("/proc/stat").read_text().split()[1:9])
            line: dict[str, object] = {"at": round(time.time(), 3), "disk_ms": _disk_ms(), **_link_bytes()}
            line["cores"] = dict(zip(_CORE_STATES, ticks, strict=True))
            if turn % 10 == 0:
                line["programs"] = _ticks_by_program()
            print(json.dumps(line, separators=(",", ":")), file=file, flush=True)
            time.sleep(_DETAIL_S)


def _disk_ms() -> int:
    """How long the busiest disk has had work."""
    return max(
        (int(line.split()[12]) for line in Path("/proc/diskstats").read_text().splitlines()), default=0
    )


def _link_bytes() -> dict[str, list[int]]:
    """By server. What the switch's port receives, the server has sent."""
    lines = re.findall(r"port(\d+):(.*)", Path("/proc/net/dev").read_text())
    counts = [words.split() for _, words in sorted(lines, key=lambda line: int(line[0]))]
    return {"sent": [int(words[0]) for words in counts], "received": [int(words[8]) for words in counts]}


def _ticks_by_program() -> dict[str, int]:
    """Of the processes that are alive."""
    ticks: Counter[str] = Counter()
    for path in Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(OSError):
            name, _, rest = path.read_text().partition("(")[2].rpartition(")")
            ticks[name if name in _PROGRAMS else "other"] += sum(map(int, rest.split()[11:13]))
    return ticks


def note_round_trips(timekeeper: str, folder: Path) -> None:
    """For ever."""
    while True:
        clocks.compare(timekeeper, folder)
        time.sleep(INTERVAL_S)
