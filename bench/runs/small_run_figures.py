"""The line that a small run prints. docs/benchmarks.md defines its figures."""

import bisect
import math
import statistics
from collections.abc import Callable, Iterable
from typing import Any

from watched_replay import Reading

Report = dict[str, Any]

WARM_UP_SHARE = 0.25  # As in bench/replay/plan.h.
# A miss waits only for the metadata servers. If it takes longer than this, the machine was too busy.
SPOILED_MISS_S = 1


def growth(
    readings: list[Reading], counter: Callable[[Reading], int], from_s: float, until_s: float
) -> float:
    def at(second: float) -> float:
        after = min(max(bisect.bisect([each.at_s for each in readings], second), 1), len(readings) - 1)
        first, last = readings[after - 1], readings[after]
        share = (second - first.at_s) / (last.at_s - first.at_s)
        return counter(first) + share * (counter(last) - counter(first))

    return at(until_s) - at(from_s)


def restored_between(requests: Iterable[dict[str, str]], from_s: float, until_s: float) -> float:
    """Each row of the replay's --requests is taken to have restored at an even pace."""
    restored = 0.0
    for request in requests:
        began, wait = float(request["arrival_s"]), float(request["wait_ms"]) / 1e3
        if (overlap := min(began + wait, until_s) - max(began, from_s)) > 0:
            restored += int(request["restored_bytes"]) * overlap / wait
    return restored


def costs(report: Report, requests: Iterable[dict[str, str]], readings: list[Reading]) -> dict[str, float]:
    """After the warm-up. Nodes send payload only to readers and relays, as long as nothing needs repair."""
    until_s = report["setup"]["seconds"]
    from_s = until_s * WARM_UP_SHARE
    carried = growth(readings, lambda each: each.sent_bytes - each.loopback_bytes, from_s, until_s)
    packets = growth(readings, lambda each: each.meta_packets, from_s, until_s)
    return {
        "carried": carried / (restored_between(requests, from_s, until_s) or math.nan),
        "packets": packets / report["setup"]["servers"] / (until_s - from_s),
    }


def seconds(ms: float | str | None) -> float:
    """A report has no number for the wait of a restore that failed."""
    return ms / 1e3 if isinstance(ms, int | float) else math.inf


def over_limit(report: Report) -> float:
    return seconds(report["wait_ms"]["p99"]) / (seconds(report["link_limit_ms"]["p99"]) or math.nan)


def fill(report: Report) -> float:
    """While requests arrive. The report's own median takes in the time that the last ones need to end."""
    from_s = report["setup"]["seconds"] * WARM_UP_SHARE
    fills = [row["fill"] for row in report["series"] if row["second"] >= from_s and "fill" in row]
    return statistics.median(fills or [math.nan])


def line(report: Report) -> str:
    waits, hits = report["wait_ms"], report["hit_rate"]
    figures = [
        f"failed {report['restores']['errors']}/{report['restores']['count']}",
        f"p50 {seconds(waits['p50']):.1f}",
        f"p99 {seconds(waits['p99']):.1f} = {over_limit(report):.2f}x",
        f"hits {100 * hits['bytes']:.1f}/{100 * hits['ideal_lru']:.1f}",
        f"publish {seconds(report['puts']['publish_p50_ms']):.1f}",
    ]
    if "carried" in report:
        figures += [f"carried {report['carried']:.2f}", f"packets {report['packets']:.0f}"]
        figures.append(f"fill {fill(report):.0%}")
    miss_s = seconds(report["plain_miss_ms"]["p99"])
    figures.append(f"miss {miss_s:.1f}" + " SPOILED" * (miss_s > SPOILED_MISS_S))
    return "; ".join([*figures, f"wrong {report['wrong_chunks']}", "valid" if report["valid"] else "invalid"])
