"""Whether a read failed because more was asked of a capped link than it can carry.

That is arithmetic on the record: the bytes that reads wanted over one link, against its rate. A link that is
merely slow explains nothing. Nor does a node's, however crowded, if the read could have done without it.
"""

import bisect
from collections.abc import Callable

from history import Call, Fault, History
from key import Key

# Of a link's rate, what is left for reads: packets have headers, and repairs and Puts are promised a tenth.
READS_SHARE = 1448 / 1514 * 0.9

Name = tuple[str, str]


class Links:
    """`missing` gives the nodes from which a call may have been unable to read a key."""

    def __init__(
        self, history: History, keys: dict[Name, Key], missing: Callable[[Name, Call], set[str]]
    ) -> None:
        self._keys, self._missing = keys, missing
        self._caps = [fault for fault in history.faults if fault.kind == "slow" and fault.mbit_per_s]
        reads = [call for call in history.calls if call.kind in ("restore", "get") and call.results]
        self._reads = sorted(reads, key=lambda call: call.begin)
        self._begins = [call.begin for call in self._reads]

    def cannot_carry(self, call: Call) -> bool:
        caps = [cap for cap in self._caps if cap.begin <= call.end and call.begin <= cap.end]
        slow = {name for cap in caps for name in cap.targets if name.startswith("store")}
        return call.kind != "lookup" and any(self.load(call, cap, slow) > 1 for cap in caps)

    def load(self, call: Call, cap: Fault, slow: set[str]) -> float:
        """The bytes that were wanted over the link by the call's deadline, for each that it could carry.

        They are counted from the start of the call, or of any earlier read if that makes it more. A read that
        was over when the call began, or that had less time, counts only for what it got.
        """
        if not self._bytes(call, cap, slow, wanted=True):
            return 0
        due = call.begin + call.timeout
        first = bisect.bisect_left(self._begins, max(cap.begin, call.begin) - call.timeout)
        worst = total = 0
        for read in reversed(self._reads[first : bisect.bisect_right(self._begins, call.end)]):
            total += self._bytes(
                read, cap, slow, wanted=read.end >= call.begin and read.timeout >= call.timeout
            )
            if read.begin <= call.begin and cap.begin <= read.end:
                seconds = due - max(read.begin, cap.begin)
                worst = max(worst, total / (seconds * cap.mbit_per_s * 1e6 / 8 * READS_SHARE))
        return worst

    def _bytes(self, read: Call, cap: Fault, slow: set[str], wanted: bool) -> float:
        """What it got over that link; or `wanted`, which includes what was stored but did not arrive."""
        total = 0
        for name, result in zip(read.keys, read.results, strict=True):
            key = self._keys[read.namespace, name]
            if result is None and not (wanted and read.stopped_by != "miss" and _was_stored(key, read)):
                if read.past_gaps:
                    continue
                break
            if read.process.client in cap.targets:
                total += key.size
            elif not slow.isdisjoint(cap.targets):
                total += key.size * self._share(
                    key, self._missing((read.namespace, name), read), read, cap, slow
                )
        return total

    @staticmethod
    def _share(key: Key, missing: set[str], read: Call, cap: Fault, slow: set[str]) -> float:
        """How much of the object had to come from behind that link, if its holders shared the work evenly."""
        if not key.cannot_outlive(missing | slow, read.end):
            return 0
        store = max((s for s in key.stores if s.time <= read.end), key=lambda store: store.time, default=None)
        if not store:
            return 1 / len(slow - missing or slow)
        # A replica that was made again is on some node that the logs name only when they drop it.
        later = {d.node for d in key.drops if d.node and d.object == store.object and d.time > read.end}
        holders = (store.nodes - key.left(store, read.begin) | later) - missing
        return len(holders & set(cap.targets)) / max(len(holders), store.pieces)


def _was_stored(key: Key, read: Call) -> bool:
    gone = {drop.object for drop in key.drops if not drop.node and drop.time < read.begin}
    return any(store.time <= read.end and store.object not in gone for store in key.stores)
