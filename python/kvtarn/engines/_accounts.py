"""Where the time of one load went, which may have taken several calls to the pool."""

import contextlib
from collections import defaultdict
from collections.abc import Iterable
from typing import Any, NamedTuple

from kvtarn import Rejected, RestoreReport
from kvtarn.engines._cache import Transfer


class Account(NamedTuple):
    outcome: str  # "whole", or why not.
    seconds: float
    pool: RestoreReport  # The rest of the time was the adapter's own.

    def __str__(self) -> str:
        ending = "" if self.outcome == "whole" else f", stopped by {self.outcome}"
        own_s = max(0.0, self.seconds - sum(self.pool.times().values()))
        parts = filter(None, [str(self.pool), f"adapter {1e3 * own_s:.1f} ms"])
        return f"load {1e3 * self.seconds:.1f} ms{ending} ({', '.join(parts)})"


def account_of(transfers: Iterable[Transfer], outcome: str, began: float, ended: float) -> Account:
    """The transfers have ended, and are in the order in which they began."""
    calls = []
    for transfer in transfers:
        with contextlib.suppress(Rejected):
            calls.append((transfer.began, transfer.call.result().report))
    return Account(outcome, ended - began, joined(calls))


def joined(calls: Iterable[tuple[float, RestoreReport]]) -> RestoreReport:
    """One report for calls that began at those times. A moment counts for the earliest that was under way."""
    totals: dict[str, Any] = defaultdict(int)
    by_node: dict[str, float] = defaultdict(float)
    counted_until = float("-inf")
    for began, report in calls:
        times = report.times()
        overlap = max(0.0, counted_until - began)
        counted_until = max(counted_until, began + sum(times.values()))
        for name in times:  # A call passes through them in about this order.
            dropped = min(overlap, times[name])
            overlap, times[name] = overlap - dropped, times[name] - dropped
            totals[name] += times[name]
        for name in ("near_bytes", "memory_bytes", "ssd_bytes"):
            totals[name] += getattr(report, name)
        if report.slowest_node:
            by_node[report.slowest_node] += min(report.slowest_node_time, times["memory"] + times["ssd"])
    node = max(by_node, key=by_node.__getitem__, default=None)
    return RestoreReport(**totals, slowest_node=node, slowest_node_time=by_node[node] if node else 0)
