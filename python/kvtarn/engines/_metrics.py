"""What an adapter counts, and the series that show it among its engine's own metrics."""

import functools
import threading
from collections.abc import Mapping
from typing import Any

# For each series: its label, and its description. docs/engines.md says what the labels' values mean.
COUNTERS = {
    "lookups": ("outcome", "Lookups in the kvtarn pool, by what ended the hit."),
    "loads": ("outcome", "Loads from the kvtarn pool, by how they ended."),
    "saved_objects": ("outcome", "Objects offered to the kvtarn pool, by what became of them."),
    "bytes": ("direction", "Bytes loaded from the kvtarn pool, and stored in it."),
    "packing_bytes": ("outcome", "Raw bytes sent to the kvtarn pool with a layout, by whether they packed."),
}
WAITS = ("call", "Seconds spent waiting for a lookup, load or save in the kvtarn pool.")
_BUCKETS = [0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 5, 10]

Observations = dict[str, list[float]]
"""Amounts by "series:label". Plain data, since vLLM sends it from process to process."""


class Tally:
    """Gathers observations from any thread, until they are taken."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._observations: Observations = {}

    def add(self, series: str, label: str, amount: float = 1) -> None:
        with self._lock:
            self._observations.setdefault(f"{series}:{label}", []).append(amount)

    def add_all(self, observations: Observations) -> None:
        """What was taken from another."""
        for key, amounts in observations.items():
            for amount in amounts:
                self.add(*key.split(":", 1), amount)

    def take(self) -> Observations:
        with self._lock:
            taken, self._observations = self._observations, {}
        return taken


class Series:
    """The Prometheus series, made with the engine's own classes and labels."""

    def __init__(self, prefix: str, counter: Any, histogram: Any, labels: list[str]) -> None:
        self._counters = {
            name: counter(f"{prefix}{name}", description, labelnames=[*labels, label])
            for name, (label, description) in COUNTERS.items()
        }
        self._waits = histogram(
            f"{prefix}wait_seconds", WAITS[1], labelnames=[*labels, WAITS[0]], buckets=_BUCKETS
        )

    def record(self, observations: Mapping[str, list[float]], *labels: object) -> None:
        for key, amounts in observations.items():
            series, label = key.split(":")
            if series in self._counters:
                self._counters[series].labels(*labels, label).inc(sum(amounts))
            else:
                for seconds in amounts:
                    self._waits.labels(*labels, label).observe(seconds)


class Exported(Tally):
    """For an engine that serves prometheus_client's default registry. Observations show there at once."""

    def __init__(self, prefix: str) -> None:
        super().__init__()
        self._series = _default_series(prefix)

    def add(self, series: str, label: str, amount: float = 1) -> None:
        self._series.record({f"{series}:{label}": [amount]})


@functools.cache  # A name may be registered only once in a process.
def _default_series(prefix: str) -> Series:
    # Not earlier: SGLang must first set the variable that makes its processes share their metrics.
    from prometheus_client import Counter, Histogram

    return Series(prefix, Counter, Histogram, [])
