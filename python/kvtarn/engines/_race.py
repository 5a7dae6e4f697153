"""Whether a load that is under way should give way to recomputing, by the time that each still needs."""

import dataclasses

# Giving up has a price of its own, so recomputing must be this much sooner.
MARGIN_S = 0.1
# Bytes that are overdue are expected to take so many times as long again. So a pool that never answers adds
# half of the time of recomputing, and a load survives any shorter hesitation.
_SILENCE_FACTOR = 2


@dataclasses.dataclass
class Race:
    """Times are on the load's own clock, which runs while it is first in line."""

    recompute_s: float  # For all of it.
    keeps_head: bool = True  # What is in place need not be recomputed if the rest is given up.

    _arrived: float = 0
    _arrived_at_s: float = 0
    _longest_gap_s: float = 0

    def note_arrived(self, share: float, now_s: float) -> None:
        if share > self._arrived:
            self._longest_gap_s = max(self._longest_gap_s, now_s - self._arrived_at_s)
            self._arrived, self._arrived_at_s = share, now_s

    def is_lost(self, placed: float, now_s: float) -> bool:
        """`placed` is the share of the load that is in the engine's blocks."""
        silent_s = now_s - self._arrived_at_s
        load_s = _SILENCE_FACTOR * max(0, silent_s - self._longest_gap_s)
        if self._arrived > 0:
            # One hesitation, as for a connection or a lost packet, says nothing of the pace.
            steady_s = now_s - max(self._longest_gap_s, silent_s)
            load_s += max(0, steady_s * (1 - self._arrived) / self._arrived - silent_s)
        return load_s > self.recompute_s * (1 - placed if self.keeps_head else 1) + MARGIN_S
