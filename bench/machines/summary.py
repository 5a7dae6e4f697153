"""A table with one line for each step of a report."""

from collections.abc import Callable
from typing import Any

from gauges import ratio

Figures = dict[str, Any]


def _failed(step: Figures) -> str:
    restores = step["bench"]["restores"]
    return f"{ratio(restores['errors'], restores['count']):.2%}"


def _fill(step: Figures) -> str:
    """The median of the main job, or else what the step left."""
    return f"{step['bench'].get('fill', {}).get('median', step['status']['fill']):.1%}"


def _verdict(step: Figures) -> str:
    violations = step["checker"]["violations"]
    return ", ".join(f"{count} {promise}" for promise, count in violations.items()) or "pass"


_COLUMNS: dict[str, Callable[[Figures], str]] = {
    "step": lambda step: step["name"],
    "parts": lambda step: str(step["bench"]["setup"]["machines"]),
    "failed": _failed,
    "p50_s": lambda step: f"{step['bench']['answer_ms']['p50'] / 1e3:.2f}",
    "p99_s": lambda step: f"{step['bench']['answer_ms']['p99'] / 1e3:.1f}",
    "over_limit": lambda step: (
        f"{ratio(step['bench']['answer_ms']['p99'], step['bench']['link_limit_ms']['p99']):.2f}"
    ),
    "hits/ideal": lambda step: "{bytes:.1%}/{ideal_lru:.1%}".format(**step["bench"]["hit_rate"]),
    "full": _fill,
    "evicted": lambda step: str(step["evicted_keys"]),
    "packets": lambda step: f"{step['meta_packets_per_node_s']:.1f}",
    "given_up": lambda step: str(step["sound_nodes_given_up"]),
    "links": lambda step: f"{step['bench']['links']['used_out']:.0%}",
    "stolen": lambda step: f"{step['most_stolen']:.0%}",
    "checker": _verdict,
}


def _cell(column: Callable[[Figures], str], step: Figures) -> str:
    try:
        return column(step)
    except (KeyError, TypeError):  # This kind of step has no such figure.
        return "-"


def table(steps: list[Figures]) -> str:
    rows = [list(_COLUMNS), *([_cell(column, step) for column in _COLUMNS.values()] for step in steps)]
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    return "\n".join("  ".join(map(str.ljust, row, widths)).rstrip() for row in rows)
