"""Where the time of a step of the main job went: by request, by machine, and for the slowest."""

import csv
import json
from collections import Counter
from pathlib import Path
from typing import Any

import numpy
from gauges import covering, lines_of, ratio
from numpy.typing import NDArray
from schedule import META_OUTAGE, RACK_OUTAGE, SHRINK_AT
from switch import NODE_PORT

Figures = dict[str, Any]
Column = NDArray[Any]

_RESTORE_PHASES = ("late", "lookup", "writers", "queue", "near", "memory", "ssd", "copying")
_PUBLISH_PHASES = ("claim", "rival", "send", "commit")
_WORDS = ("stopped_by", "first_id", "slowest_node")
_WARM_UP_SHARE = 0.25  # As in bench/replay/plan.h.
_PUBLISH_DELAY_S = 0.2  # As in bench/replay/ideal_lru.h.
_BUSY_LINK, _BUSY_CORES, _STOLEN_CORES = 0.8, 0.9, 0.4
_POPULAR_READERS = 5  # Of a prompt's first chunk, at once.
_FAULTS_AT = {"losses": (META_OUTAGE[0], RACK_OUTAGE[0]), "shrink": (SHRINK_AT,)}


class Machine:
    """What gauges.note_details wrote. Times are from the step's start."""

    def __init__(self, folder: Path, start: float) -> None:
        self.shape = json.loads((folder / "machine.shape").read_text())
        self._start, self._lines = start, lines_of(folder / "machine.details")
        self._at = numpy.array([line["at"] - start for line in self._lines])
        self._ticks = {
            state: numpy.array([line["cores"][state] for line in self._lines])
            for state in self._lines[0]["cores"]
        }
        nodes = self.shape["nodes"]
        self._bytes = {
            way: numpy.array([(line[way] + [0] * nodes)[:nodes] for line in self._lines])
            for way in ("sent", "received")
        }

    def _per_s(self, counts: Column, begin: float, end: float) -> float:
        """Nothing grows in no time, nor outside the readings."""
        return ratio(float(numpy.diff(numpy.interp([begin, end], self._at, counts))[0]), end - begin)

    def link_share(self, way: str, server: int, begin: float, end: float) -> float:
        return self._per_s(self._bytes[way][:, server], begin, end) * 8e-9 / self.shape["link"]

    def core_shares(self, begin: float, end: float) -> dict[str, float]:
        ticks = {state: self._per_s(counts, begin, end) for state, counts in self._ticks.items()}
        return {state: ratio(count, sum(ticks.values())) for state, count in ticks.items()}

    def is_slow(self, begin: float, end: float) -> bool:
        shares = self.core_shares(begin, end)
        return sum(shares.values()) - shares["idle"] > _BUSY_CORES or shares["steal"] > _STOLEN_CORES

    def disk_share(self, begin: float, end: float) -> float:
        return self._per_s(numpy.array([line["disk_ms"] for line in self._lines]), begin, end) / 1e3

    def cores_by_program(self, begin: float, end: float) -> dict[str, float]:
        noted = [line for line in self._lines if "programs" in line]
        noted = covering(noted, self._start + begin, self._start + end)
        first, last = noted[0], noted[-1]
        return {
            name: ratio((ticks - first["programs"][name]) / 100, last["at"] - first["at"])
            for name, ticks in last["programs"].items()
            if name in first["programs"]
        }


def _read_requests(path: Path) -> dict[str, Column]:
    with path.open() as file:
        reader = csv.DictReader(file)
        rows, names = list(reader), reader.fieldnames or ()
    return {
        name: numpy.array([row[name] for row in rows], dtype=str if name in _WORDS else float)
        for name in names
    }


def _half_most_last(values: Column | list[float]) -> list[float]:
    return [round(float(value), 2) for value in numpy.quantile(values, [0.5, 0.9, 1])]


def _means(rows: list[dict[str, float]]) -> dict[str, float]:
    names = dict.fromkeys(name for row in rows for name in row)
    return {name: round(sum(row.get(name, 0) for row in rows) / len(rows), 3) for name in names}


class TimeSpent:
    def __init__(self, folder: Path, step: Figures) -> None:
        machines = [Machine(path.parent, step["start"]) for path in folder.glob("*/machine.shape")]
        machines.sort(key=lambda machine: machine.shape["index"])
        self._shape = shape = machines[0].shape
        self._metas, self._racks = machines[: len(shape["metas"])], machines[len(shape["metas"]) :]
        self._faults_at = [share * shape["seconds"] for share in _FAULTS_AT.get(step["kind"], ())]
        self._requests = requests = _read_requests(folder / f"{step['name']}.csv")
        self._arrived = requests["arrival_s"]
        self._ended = self._arrived + requests["wait_ms"] / 1e3
        self._measured = self._arrived >= _WARM_UP_SHARE * shape["seconds"]
        self._wanted = requests["link_limit_ms"] > 0

    def figures(self) -> Figures:
        requests, measured = self._requests, self._measured
        if not len(measured):
            return {}
        finished = self._finished()
        slowest = self._band("wait_ms", measured, 0.99, 1)
        published = measured & (requests["publish_ms"] > 0)
        return {
            "restore_ms": self._phases("wait_ms", ("link_limit", *_RESTORE_PHASES), measured),
            "publish_ms": self._phases("publish_ms", _PUBLISH_PHASES, published),
            "finished_s": finished,
            "shares": self._shares(finished["servers"]["publishes"][1]),
            "slowest_restores": dict(Counter(map(self._cause, slowest)).most_common()),
        }

    def _band(self, total: str, among: Column, low: float, high: float) -> Column:
        """The requests between two quantiles."""
        rows = numpy.flatnonzero(among)
        rows = rows[numpy.argsort(self._requests[total][rows])]
        return rows[int(low * len(rows)) : int(high * len(rows)) + 1]

    def _phases(self, total: str, phases: tuple[str, ...], among: Column) -> Figures:
        """Means, so that the phases add up."""
        columns = {"all": total} | {phase: f"{phase}_ms" for phase in phases}
        bands = {"typical": (0.45, 0.55), "slowest": (0.99, 1), "mean": (0, 1)}
        rows = {name: self._band(total, among, *band) for name, band in bands.items()}
        return {
            name: {
                phase: round(ratio(self._requests[column][rows[name]].sum(), len(rows[name])))
                for phase, column in columns.items()
            }
            for name in bands
        }

    def _finished(self) -> Figures:
        """When half of the servers or racks had ended each phase of their requests, when 90%, and all."""
        requests = self._requests
        published = self._ended + _PUBLISH_DELAY_S + requests["publish_ms"] / 1e3
        ends = {
            "link_limit": self._arrived + requests["link_limit_ms"] / 1e3,
            "lookups": self._arrived + (requests["late_ms"] + requests["lookup_ms"]) / 1e3,
            "restores": self._ended,
            "publishes": numpy.where(requests["publish_ms"] > 0, published, self._ended),
        }
        owners = {"servers": requests["server"], "racks": requests["server"] % len(self._racks)}
        return {
            name: {
                phase: _half_most_last([end[owner == each].max() for each in numpy.unique(owner)])
                for phase, end in ends.items()
            }
            for name, owner in owners.items()
        }

    def _shares(self, until: float) -> Figures:
        shares: Figures = {"until_s": until}
        for role, machines in (("racks", self._racks), ("metas", self._metas)):
            shares[role] = {
                "cores": _means([machine.core_shares(0, until) for machine in machines]),
                "most_stolen": round(max(machine.core_shares(0, until)["steal"] for machine in machines), 3),
                "disk": round(float(numpy.mean([machine.disk_share(0, until) for machine in machines])), 3),
                "cores_by_program": _means([machine.cores_by_program(0, until) for machine in machines]),
            }
        for way in ("sent", "received"):
            servers = range(self._shape["nodes"])
            links = [rack.link_share(way, n, 0, until) for rack in self._racks for n in servers]
            shares[f"link_{way}"] = {
                "mean": round(float(numpy.mean(links)), 3),
                "spread": _half_most_last(links),
            }
        rows = numpy.flatnonzero(self._measured & self._wanted)
        busy = [self._own_link_share(int(row)) for row in rows]
        weights = self._requests["wait_ms"][rows]
        shares["own_link_during_restores"] = round(ratio(numpy.dot(busy, weights), weights.sum()), 3)
        return shares

    def _own_place(self, row: int) -> tuple[Machine, int]:
        server, rack = divmod(int(self._requests["server"][row]), len(self._racks))
        return self._racks[rack], server

    def _own_link_share(self, row: int) -> float:
        rack, server = self._own_place(row)
        return rack.link_share("received", server, self._arrived[row], self._ended[row])

    def _cause(self, row: int) -> str:
        """The first that applies. A prompt is popular if others restore it meanwhile."""
        requests, span = self._requests, (self._arrived[row], self._ended[row])
        overlap = self._wanted & (self._arrived < span[1]) & (self._ended > span[0])
        readers = numpy.count_nonzero(overlap & (requests["first_id"] == requests["first_id"][row]))
        own, own_server = self._own_place(row)
        source, server = own, None
        if requests["slowest_node"][row]:
            host, port = requests["slowest_node"][row].split(":")
            source, server = self._racks[self._shape["racks"].index(host)], int(port) - NODE_PORT
        wait_ms = requests["wait_ms"][row]
        relayed = source is own and server == own_server  # Its own node is slow only while it has to fetch.
        own_link_busy = self._own_link_share(row) > _BUSY_LINK
        causes = {
            "long prompt": wait_ms <= 2 * requests["link_limit_ms"][row],
            "no buffer": requests["late_ms"][row] > wait_ms / 2,
            "metadata": requests["lookup_ms"][row] > wait_ms / 2,
            "slow machine": own.is_slow(*span) or source.is_slow(*span),
            "relay tree and own link busy": relayed and own_link_busy,
            "relay tree": relayed,
            "own link busy": own_link_busy,
            "source's link busy": server is not None
            and source.link_share("sent", server, *span) > _BUSY_LINK,
            "neither link busy": True,
        }
        words = [next(cause for cause, applies in causes.items() if applies)]
        words += ["popular"] * int(readers >= _POPULAR_READERS)
        words += ["across a fault"] * any(span[0] <= at <= span[1] for at in self._faults_at)
        return ", ".join(words)
