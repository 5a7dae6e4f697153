"""What the checker and the logs say of each step of a run."""

import json
import re
from collections import Counter
from dataclasses import replace
from datetime import datetime
from pathlib import Path
from typing import Any

import checker
import history as histories
from clocks import Correction
from gauges import lines_of
from history import Meter
from outages import NOTICED_S
from schedule import MAIN_JOBS, node_name

Figures = dict[str, Any]

_FALSE_ANSWER = re.compile(r"yet '(miss|corrupt|size)'")  # No slowness explains these.
_GONE = re.compile(r'time=(\S+) .*msg="node is gone.* node=(\S+)')


def _meters(folder: Path) -> dict[str, Meter]:
    meters = {}
    for path in folder.glob("*/machine.shape"):
        shape = json.loads(path.read_text())
        if (rack := shape["index"] - len(shape["metas"])) < 0:
            continue
        corrected = Correction(lines_of(path.with_name("clock.offsets")))
        lines = [
            line for line in lines_of(path.with_suffix(".details")) if len(line["sent"]) >= shape["nodes"]
        ]
        times = [corrected(line["at"]) for line in lines]
        for n in range(shape["nodes"]):
            sent = [line["sent"][n] for line in lines]
            meters[node_name(rack, n)] = Meter(shape["link"] * 1e9 / 8, times, sent)
    return meters


class Verdicts:
    def __init__(self, folder: Path, steps: list[Figures]) -> None:
        self._history = history = histories.read(folder)
        history.meters = _meters(folder)
        history.fills += [step["status"]["fill"] for step in steps]
        self._kinds = {step["kind"] for step in steps}
        self._last = next((step for step in reversed(steps) if step["kind"] in MAIN_JOBS), None)
        self._known: set[checker.Violation] = set()
        self.page = ""
        self._evicted: Counter[str] = Counter()
        for path in folder.glob("*/meta.counts"):
            self._evicted.update(json.loads(path.read_text())["evicted_keys_by_second"])
        # A server logs only ten nodes a second as gone, but with recording clients every lost replica.
        self._given_up = [(drop.time, drop.node) for drop in history.drops if drop.reason == "lost"]
        for log in folder.glob("*/meta-*.log"):
            gone = _GONE.findall(log.read_text(errors="replace"))
            self._given_up += [(datetime.fromisoformat(time).timestamp(), node) for time, node in gone]

    def figures(self, step: Figures) -> Figures:
        """Ask for each step once, and in their order."""
        begin, end = step["begin"], step["end"]
        sound = {node for time, node in self._given_up if begin <= time < end and self._is_sound(node, time)}
        figures: Figures = {
            "evicted_keys": sum(count for at, count in self._evicted.items() if begin <= int(at) < end),
            "sound_nodes_given_up": len(sound),
        }
        if step["kind"] in ("fill", *MAIN_JOBS):
            figures["checker"] = self._check(step)
        return figures

    def _is_sound(self, node: str | None, time: float) -> bool:
        faults = (fault for fault in self._history.faults if fault.begin <= time <= fault.end + NOTICED_S)
        return node is not None and not any(node in fault.targets for fault in faults)

    def _check(self, step: Figures) -> Figures:
        """What is wrong if the run ends with this step, and was not before. The last answers for coverage."""
        history = self._history
        if step is not self._last:
            history = replace(
                history,
                calls=[call for call in history.calls if call.begin < step["end"]],
                drops=[drop for drop in history.drops if drop.time < step["end"]],
                stores=[store for store in history.stores if store.time < step["end"]],
                audits=[],
            )
        violations, tally = checker.check(history, skew=history.skew, full=True)
        if step is self._last:
            losses = "losses" in self._kinds
            full = losses or "fill" in self._kinds
            violations += checker.gaps(history, tally, full, quota=False, audited=losses)
        if step is self._last or not self._last:
            self.page = checker.page(history, violations, tally)
        new = [violation for violation in violations if violation not in self._known]
        self._known.update(violations)
        calls = sum(step["begin"] <= call.begin < step["end"] for call in history.calls)
        return {
            "calls": calls,
            "violations": dict(Counter(promise for promise, _ in new)),
            "false_answers": sum(bool(_FALSE_ANSWER.search(text)) for _, text in new),
        }
