"""How long a load would take, and how long recomputing would, from what the workers have measured."""

import collections
import statistics


class Costs:
    """Each estimate is None until there is something to go by."""

    def __init__(self) -> None:
        self._seconds_per_byte: collections.deque[float] = collections.deque(maxlen=3)
        # A token costs more the more tokens come before it, so these are kept for each doubling of that.
        self._seconds_per_token: dict[int, collections.deque[float]] = {}
        self._loaded_before = False

    def record_load(self, seconds_per_byte: float, too_slow: bool) -> None:
        if too_slow:
            self._seconds_per_byte.clear()
        # The first load also pays for making connections.
        if too_slow or self._loaded_before:
            self._seconds_per_byte.append(seconds_per_byte)
        self._loaded_before = True

    def record_step(self, tokens: int, context: float, seconds: float) -> None:
        recent = self._seconds_per_token.setdefault(int(context).bit_length(), collections.deque(maxlen=5))
        recent.append(seconds / tokens)

    def load_s(self, size: int) -> float | None:
        """At the best of the last few speeds. A load that proves slower is given up early, and costs
        little."""
        return size * min(self._seconds_per_byte) if self._seconds_per_byte else None

    def compute_s(self, first: int, end: int) -> float | None:
        """For the tokens from `first` to `end` of a prompt."""
        if not self._seconds_per_token:
            return None
        total = 0.0
        for doubling in range(first.bit_length(), end.bit_length() + 1):
            tokens = min(end, 1 << doubling) - max(first, (1 << doubling) // 2)
            nearest = min(self._seconds_per_token, key=lambda known: abs(known - doubling))
            total += tokens * statistics.median_low(self._seconds_per_token[nearest])
        return total
