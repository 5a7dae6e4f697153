"""Reads the evidence of a run from a folder, at any depth. All times are Unix times.

CLIENT.*.history   what a recorder saw
*.faults           one line for each fault: {"kind": "kill", "targets": ["store-a"], "begin": 1, "end": 2}
NAME.log           a server's standard error; a metadata server's at --log-level debug
clock.offsets      how the clock of the files beside it differs from the others' (see clocks.py)
machine.finished   machine.py did its whole part there
"""

import contextlib
import hashlib
import json
import math
import re
import secrets
import struct
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field, replace
from datetime import datetime
from pathlib import Path

from clocks import Correction
from traffic import is_grouped, pool_key

OPERATOR = "client-operator"

_OBJECT = r'time=(?P<time>\S+) .*msg="%s" key=(?P<digest>\w+) object=(?P<object>\w+)'
_STORE = re.compile(_OBJECT % "object stored" + r" pieces=(?P<pieces>\d+) nodes=(?P<nodes>\S*)")
_DROP = re.compile(
    _OBJECT % "(?:replica|object) dropped"
    + r" .*?(?:node=(?P<node>\S+) )?reason=(?P<reason>\w+)(?: tier=(?P<tier>\w+))?"
)
_BEHIND = re.compile(r'time=(?P<time>\S+) .*msg="SSD cannot keep up with the Puts')
_REBUILD = re.compile(r'time=(?P<time>\S+) .*msg="every copy of a shard was lost')
_CRASH = re.compile(r"check failed|Sanitizer|runtime error:|terminate called", re.IGNORECASE)


@dataclass(slots=True)
class Process:
    client: str
    stalls: list[tuple[float, float]] = field(default_factory=list)
    last_alive: float = -math.inf
    shared_bytes: int = 0  # That it had copied from shared buffers by then.
    near_bytes: int | None = None  # The same for near copies, if it uses them.
    packed_bytes: int = 0


@dataclass(slots=True)
class Call:
    """`results` has an entry for each key, and is None if the call never ended.

    A read's entry is the number of the write that it returned, "wrong", True for any other hit, or None.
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
    tier: str | None = None  # Of a replica: "memory" or "ssd".


@dataclass(frozen=True, slots=True)
class Store:
    """A metadata server's word that it is telling a writer "stored". It may say so of one object twice.

    The object was then on `nodes`, of which a reader needs as many as it has `pieces`.
    """

    time: float
    digest: str
    object: str
    pieces: int
    nodes: frozenset[str]


@dataclass(frozen=True, slots=True)
class Fault:
    """`kind` is kill, power, stop, pause, cut, link, slow, rot; or, on another disk, wipe or rewind.
    A metadata server in a `strand` has lost the clients or nodes that are its `callers`, but no peer.
    A node in a `split` has lost the clients and the other racks, but no metadata server.
    A node is `torn` from its restart on a torn disk until the pool's status finds nothing wrong with it.
    The targets of a `slow` share one link, which carries `mbit_per_s` each way.
    A `loss` of packets has no targets. Nor has a `hold`, from a restore of etcd until the release.
    A `stall` is a pause that nobody intended.
    A fault is `allowed_by` the restart "gate" or a healthy "status" if that had just said that its targets
    could be spared, and by "drain" if that had emptied them.

    A target's name starts with its role: etcd, meta, store or client. Lines with one `name` are parts of one
    fault.
    """

    kind: str
    targets: list[str]
    begin: float
    end: float
    mbit_per_s: float | None = None
    name: str | None = None
    callers: Sequence[str] = ()
    allowed_by: str | None = None


@dataclass(frozen=True, slots=True)
class Meter:
    """A node's link that is capped all through a run, and the bytes that it had sent by each time."""

    bytes_per_s: float
    times: Sequence[float]
    sent: Sequence[int]


@dataclass(frozen=True, slots=True)
class Act:
    """Something that the operator did: see operations.py."""

    name: str
    begin: float
    end: float


@dataclass(frozen=True, slots=True)
class Roll:
    """A rolling restart, during which next to nothing was put, of a pool that was evicting.

    When it had been filled, each rack had a node that was at least as full as `fill`.
    """

    fill: float
    begin: float
    end: float


class FaultLog:
    """Writes a folder's faults. One that is under way has a file of its own, which outlasts the writer."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder

    def add(self, kind: str, targets: list[str], begin: float, end: float, **more: object) -> None:
        line = {"kind": kind, "targets": targets, "begin": begin, "end": end} | more
        with open(self._folder / "nemesis.faults", "a") as log:
            log.write(json.dumps(line) + "\n")

    @contextlib.contextmanager
    def during(self, kind: str, targets: list[str], **more: object):
        fault = {"kind": kind, "targets": targets, "begin": time.time()} | more
        (path := self._folder / f"{secrets.token_hex(8)}.begun").write_text(json.dumps(fault) + "\n")
        try:
            yield
        finally:
            self.add(end=time.time(), **fault)
            path.unlink()

    def take_unended(self) -> list[dict]:
        paths = list(self._folder.glob("*.begun"))
        faults = [fault for path in paths for fault in _lines(path)]
        for path in paths:
            path.unlink()
        return faults


@dataclass
class History:
    processes: list[Process] = field(default_factory=list)
    calls: list[Call] = field(default_factory=list)
    drops: list[Drop] = field(default_factory=list)
    stores: list[Store] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    audits: list[dict] = field(default_factory=list)
    fills: list[float] = field(default_factory=list)
    fills_with_all_up: list[float] = field(default_factory=list)
    whole_at: list[float] = field(default_factory=list)  # When the status said that nothing awaited repair.
    crashes: list[str] = field(default_factory=list)
    nodes_with_ssd: set[str] = field(default_factory=set)
    ssds_behind_at: list[float] = field(default_factory=list)  # When a node said so.
    rebuilds_at: list[float] = field(default_factory=list)  # When a metadata server said that it began one.
    machines: dict[str, bool] = field(default_factory=dict)  # If there were several: whether each finished.
    skew: float = 0  # How far their clocks may still differ, once corrected.
    meters: dict[str, Meter] = field(default_factory=dict)  # By node. No file of a folder gives them.
    acts: list[Act] = field(default_factory=list)
    rolls: list[Roll] = field(default_factory=list)
    refusals: list[float] = field(default_factory=list)  # When the restart gate said no.
    # If an operator gave the labels: each node's, from each time on. They take the place of `rack_of`.
    labellings: list[tuple[float, dict[str, str]]] = field(default_factory=list)

    @property
    def is_all_allowed(self) -> bool:
        return bool(self.faults) and all(fault.allowed_by for fault in self.faults)


def rack_of(node: str) -> str:
    """store-a1 and store-a2 are labelled as one rack. store-a has no label, and so is a rack by itself."""
    return node.rstrip("0123456789")


def _hash(namespace: str, key: bytes) -> tuple[int, int]:
    text = struct.pack("<Q", len(namespace)) + namespace.encode() + key
    return struct.unpack_from("<QQ", hashlib.sha256(text).digest())


def digest(namespace: str, key: str) -> str:
    """The key's name in the servers' logs."""
    high, low = _hash(namespace, pool_key(key))
    if is_grouped(key):  # As in src/base/key.cc.
        (tag,) = struct.unpack_from("<Q", pool_key(key), 16)
        high = high & ~0xFFFF | (tag ^ _hash(namespace, b"")[0]) & 0xFFFF
    return f"{high:016x}{low:016x}"


def read(folder: Path) -> History:
    history = History()
    clocks = {path.parent: Correction(list(_lines(path))) for path in folder.rglob("clock.offsets")}
    history.machines = {str(path): (path / "machine.finished").exists() for path in clocks}
    history.skew = sum(sorted(clock.error for clock in clocks.values())[-2:])
    for path in sorted(folder.rglob("*")):
        reader = {".history": _read_recording, ".faults": _read_faults, ".log": _read_log}.get(path.suffix)
        if reader:
            reader(path, history, clocks.get(path.parent, float))
    return history


def _read_faults(path: Path, history: History, corrected: Callable[[float], float]) -> None:
    for fault in (Fault(**line) for line in _lines(path)):
        history.faults.append(replace(fault, begin=corrected(fault.begin), end=corrected(fault.end)))


def _read_log(path: Path, history: History, corrected: Callable[[float], float]) -> None:
    def fields(line: re.Match) -> dict:
        return line.groupdict() | {"time": corrected(datetime.fromisoformat(line["time"]).timestamp())}

    for line in path.read_text(errors="replace").splitlines():
        if drop := _DROP.match(line):
            history.drops.append(Drop(**fields(drop)))
        elif store := _STORE.match(line):
            layout = {"pieces": int(store["pieces"]), "nodes": frozenset(store["nodes"].split(","))}
            history.stores.append(Store(**fields(store) | layout))
        elif behind := _BEHIND.match(line):
            history.ssds_behind_at.append(fields(behind)["time"])
        elif rebuild := _REBUILD.match(line):
            history.rebuilds_at.append(fields(rebuild)["time"])
        elif 'msg="SSD is open"' in line:
            history.nodes_with_ssd.add(path.stem)
        elif _CRASH.search(line):
            history.crashes.append(f"{path.stem}: {line}")


def _lines(path: Path):
    with path.open() as lines:
        yield from (json.loads(line) for line in lines if line.endswith("\n"))


def _read_recording(path: Path, history: History, corrected: Callable[[float], float]) -> None:
    history.processes.append(process := Process(path.name.partition(".")[0]))
    calls = {}
    for line in _lines(path):
        line |= {name: corrected(line[name]) for name in ("begin", "end", "alive", "whole") if name in line}
        if "kind" in line:
            number = line.pop("id")
            calls[number] = Call(process, **line)
        elif "id" in line:
            call = calls[line.pop("id")]
            for name, value in line.items():
                setattr(call, name, value)
        elif "stall" in line:
            process.stalls.append(tuple(map(corrected, line["stall"])))
        elif "alive" in line:
            process.last_alive, process.shared_bytes = line["alive"], line["shared_bytes"]
            process.near_bytes, process.packed_bytes = line["near_bytes"], line["packed_bytes"]
        elif "whole" in line:
            history.whole_at.append(line["whole"])
        elif "act" in line:
            history.acts.append(Act(line["act"], line["begin"], line["end"]))
        elif "rolled" in line:
            history.rolls.append(Roll(line["rolled"], line["begin"], line["end"]))
        elif "refused" in line:
            history.refusals.append(line["refused"])
        elif "labels" in line:
            history.labellings.append((line["begin"], line["labels"]))
        elif "fill" in line:
            history.fills.append(line["fill"])
            history.fills_with_all_up += [line["fill"]] * line.get("all_up", True)
        else:
            history.audits.append(line)
    history.calls += calls.values()
