"""Notes how busy a machine is, so that a report can say whether it was the limit."""

import json
import subprocess
import time
from pathlib import Path

import clocks

INTERVAL_S = 0.25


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


def note_round_trips(timekeeper: str, folder: Path) -> None:
    """For ever."""
    while True:
        clocks.compare(timekeeper, folder)
        time.sleep(INTERVAL_S)
