"""Reads the evidence of a run from a folder, at any depth. All times are Unix times.

CLIENT.*.history   what a recorder saw
*.faults           one line for each fault: {"kind": "kill", "targets": ["store-a"], "begin": 1, "end": 2}
NAME.log           a server's standard error; a metadata server's at --log-level debug
"""

import hashlib
import json
import math
import re
import struct
from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path

_OBJECT = r'time=(?P<time>\S+) .*msg="%s" key=(?P<digest>\w+) object=(?P<object>\w+)'
_STORE = re.compile(_OBJECT % "object stored")
_DROP = re.compile(
    _OBJECT % "(?:replica|object) dropped" + r" .*?(?:node=(?P<node>\S+) )?reason=(?P<reason>\w+)"
)
_CRASH = re.compile(r"check failed|Sanitizer|runtime error:|terminate called", re.IGNORECASE)


@dataclass(slots=True)
class Process:
    client: str
    stalls: list[tuple[float, float]] = field(default_factory=list)
    last_alive: float = -math.inf


@dataclass(slots=True)
class Call:
    """`results` has an entry for each key, and is None if the call never ended.

    A read's entry is the number of the write that it returned, "wrong", True for a lookup's hit, or None.
    """

    process: Process
    kind: str
    namespace: str
    keys: list[str]
    timeout: float
    begin: float
    end: float = math.inf
    results: list | None = None
    writes: list[int] | None = None
    past_gaps: bool = False
    stopped_by: str | None = None
    touched: bool = False

    def __str__(self) -> str:
        return (
            f"{self.process.client}'s {self.kind} at {self.begin:.3f}, "
            f"which took {self.end - self.begin:.3f} s of {self.timeout:.3g}"
        )


@dataclass(frozen=True, slots=True)
class Drop:
    """A metadata server's word that a node's replica has gone, or with no node, the whole object."""

    time: float
    digest: str
    node: str | None
    reason: str
    object: str


@dataclass(frozen=True, slots=True)
class Store:
    """A metadata server's word that it is telling a writer "stored". It may say so of one object twice."""

    time: float
    digest: str
    object: str


@dataclass(frozen=True, slots=True)
class Fault:
    """`kind` is kill, stop, pause, cut, link, slow, rot, or for a restart on another disk, wipe or rewind.
    A metadata server in a `strand` has lost clients or nodes, but none of its peers.
    A node is `torn` from its restart on a torn disk until the pool's status finds nothing wrong with it.

    A target's name starts with its role: etcd, meta, store or client.
    """

    kind: str
    targets: list[str]
    begin: float
    end: float


@dataclass
class History:
    processes: list[Process] = field(default_factory=list)
    calls: list[Call] = field(default_factory=list)
    drops: list[Drop] = field(default_factory=list)
    stores: list[Store] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    audits: list[dict] = field(default_factory=list)
    fills: list[float] = field(default_factory=list)
    crashes: list[str] = field(default_factory=list)
    nodes_with_ssd: set[str] = field(default_factory=set)


def digest(namespace: str, key: str) -> str:
    """The key's name in the servers' logs."""
    text = struct.pack("<Q", len(namespace)) + namespace.encode() + key.encode()
    high, low = struct.unpack_from("<QQ", hashlib.sha256(text).digest())
    return f"{high:016x}{low:016x}"


def read(folder: Path) -> History:
    history = History()
    for path in sorted(folder.rglob("*.history")):
        _read_recording(path, history)
    for path in sorted(folder.rglob("*.faults")):
        history.faults += [Fault(**line) for line in _lines(path)]
    for path in sorted(folder.rglob("*.log")):
        for line in path.read_text(errors="replace").splitlines():
            if drop := _DROP.match(line):
                history.drops.append(Drop(**_fields(drop)))
            elif store := _STORE.match(line):
                history.stores.append(Store(**_fields(store)))
            elif 'msg="SSD is open"' in line:
                history.nodes_with_ssd.add(path.stem)
            elif _CRASH.search(line):
                history.crashes.append(f"{path.stem}: {line}")
    return history


def _fields(line: re.Match) -> dict:
    return line.groupdict() | {"time": datetime.fromisoformat(line["time"]).timestamp()}


def _lines(path: Path):
    with path.open() as lines:
        yield from (json.loads(line) for line in lines if line.endswith("\n"))


def _read_recording(path: Path, history: History) -> None:
    history.processes.append(process := Process(path.name.partition(".")[0]))
    calls = {}
    for line in _lines(path):
        if "kind" in line:
            number = line.pop("id")
            calls[number] = Call(process, **line)
        elif "id" in line:
            call = calls[line.pop("id")]
            for name, value in line.items():
                setattr(call, name, value)
        elif "stall" in line:
            process.stalls.append(tuple(line["stall"]))
        elif "alive" in line:
            process.last_alive = line["alive"]
        elif "fill" in line:
            history.fills.append(line["fill"])
        else:
            history.audits.append(line)
    history.calls += calls.values()
