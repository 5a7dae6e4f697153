"""Whether a read failed because more was asked of a capped link than it can carry.

That is arithmetic on the record: the bytes that reads wanted over one link, against its rate. A link that is
merely slow explains nothing. Nor does a node's, however crowded, if the read could have done without it.
"""

import bisect
import math
from collections import Counter
from collections.abc import Callable

import numpy
from history import Call, Fault, History, Store
from key import Key
from outages import GRACE_S, Outages

# Of a link's rate, what is left for reads: packets have headers, and repairs and Puts are promised a tenth.
READS_SHARE = 1448 / 1514 * 0.9
EDGE_S = 1  # A read that had a free link for longer than this cannot blame the cap.
ADMITTED_SHARE = 0.8  # A link takes on only what ends within four fifths of its time (docs/transfers.md).
FULL_SHARE = 0.95  # A read that was not turned away had all of its time.
RAN_OUT = 0.95  # Of its timeout.

Name = tuple[str, str]


class Links:
    """`missing` gives the nodes from which a call may have been unable to read a key."""

    def __init__(
        self,
        history: History,
        keys: dict[Name, Key],
        outages: Outages,
        missing: Callable[[Name, Call], set[str]],
    ) -> None:
        self._keys, self._outages, self._missing = keys, outages, missing
        self._meters = history.meters
        self._caps = [fault for fault in history.faults if fault.kind == "slow" and fault.mbit_per_s]
        reads = [call for call in history.calls if call.kind in ("restore", "get") and call.results]
        self._reads = sorted(reads, key=lambda call: call.begin)
        self._begins = [call.begin for call in self._reads]

    def cannot_carry(self, call: Call, key: Key) -> bool:
        """Only a cap that was there for all but a moment of the call can be why it went without that key."""
        caps = [
            cap for cap in self._caps if cap.begin - EDGE_S <= call.begin and call.end <= cap.end + EDGE_S
        ]
        caps = [cap for cap in caps if cap.begin <= call.end and call.begin <= cap.end]
        slow = {name for cap in caps for name in cap.targets if name.startswith("store")}
        name = next(name for name in call.keys if self._keys[call.namespace, name] is key)
        return call.kind in ("restore", "get") and any(
            self._share(call, name, cap, slow) and self.load(call, cap, slow) > 1 for cap in caps
        )

    def were_full(self, call: Call, key: Key, reason: str | None) -> bool:
        """Whether meters show that too few of the key's holders had room to send it in the call's time.

        A read that gives no reason for this key may have been told "miss", unless it ran out of time.
        """
        if not self._meters or call.kind not in ("restore", "get"):
            return False
        ran_out = call.end - call.begin >= RAN_OUT * call.timeout
        is_shed = call.stopped_by == "overloaded"
        if reason not in ("timeout", "overloaded", None) or not (ran_out or is_shed):
            return False
        if not (store := _held(key, call)):
            return False
        lacking: Counter[str] = Counter()  # By holder, up to this key, since the earliest are read first.
        for name, result in zip(call.keys, call.results, strict=True):
            each = self._keys[call.namespace, name]
            if result is None and (held := _held(each, call)):
                lacking.update(dict.fromkeys(held.nodes, each.size // held.pieces))
            if each is key:
                break
        holders = store.nodes - self._missing((call.namespace, name), call)
        # Nothing says where a replica has moved, so its new link counts as free.
        full = {n for n in holders - key.left(store, call.begin) if self._room(n, call) < lacking[n]}
        return len(holders - full) < store.pieces <= len(holders)

    def _room(self, node: str, call: Call) -> float:
        """How many more bytes its link could have sent between the call's start and its deadline."""
        if not (meter := self._meters.get(node)):
            return math.inf
        before, after = numpy.interp([call.begin, call.begin + call.timeout], meter.times, meter.sent)
        share = ADMITTED_SHARE if call.stopped_by == "overloaded" else FULL_SHARE
        return share * meter.bytes_per_s * call.timeout - (after - before)

    def load(self, call: Call, cap: Fault, slow: set[str]) -> float:
        """The bytes that were wanted over the link by the call's deadline, for each that it could carry.

        They are counted from the start of the call, or of any earlier read if that makes it more. A read that
        was over when the call began, or that had less time, counts only for what it got. One that went on
        after the deadline, or began before the cap, counts for the part of its time that lay between them.
        """
        due, bytes_per_s = call.begin + call.timeout, cap.mbit_per_s * 1e6 / 8
        first = bisect.bisect_left(self._begins, max(cap.begin, call.begin) - call.timeout)
        worst = total = 0
        for read in reversed(self._reads[first : bisect.bisect_right(self._begins, call.end)]):
            if read.end < cap.begin:
                continue
            wanted = read.end >= call.begin and read.timeout >= call.timeout
            # What came faster than the link could have brought it came another way, as from a fan-out copy.
            if self._bytes(read, cap, slow, wanted=False) <= (read.end - read.begin) * bytes_per_s:
                total += self._bytes(read, cap, slow, wanted) * _part(read, cap.begin, max(due, call.end))
            if read.begin <= call.begin:
                seconds = due - max(read.begin, cap.begin)
                worst = max(worst, total / (seconds * bytes_per_s * READS_SHARE))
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
            total += key.size * self._share(read, name, cap, slow)
        return total

    def _share(self, read: Call, name: str, cap: Fault, slow: set[str]) -> float:
        """How much of the object had to cross that link.

        Holders that are not slow give all that they have, and the slow ones share the rest evenly.
        """
        if read.process.client in cap.targets:
            return 1
        if slow.isdisjoint(cap.targets):
            return 0
        key, missing = self._keys[read.namespace, name], self._missing((read.namespace, name), read)
        if not key.cannot_outlive(missing | slow, read.end):
            return 0
        store = max((s for s in key.stores if s.time <= read.end), key=lambda store: store.time, default=None)
        if not store:
            return 1 / len(slow - missing or slow)
        # A replica that was made again is on some node that the logs name only when they drop it.
        later = {d.node for d in key.drops if d.node and d.object == store.object and d.time > read.end}
        # It can have been there already only in place of one that had gone.
        left = key.left(store, read.begin)
        # A rebuilt shard repairs what it never hears of, and logs no loss.
        if store.time < read.begin - GRACE_S and self._outages.rebuilding(store.time, read.begin - GRACE_S):
            left |= store.nodes & missing
        heirs = sorted(later - (store.nodes - left), key=lambda n: (n in missing, n in slow, n))[: len(left)]
        holders = (store.nodes - left | set(heirs)) - missing
        lacking = max(0, store.pieces - len(holders - slow))
        return lacking / store.pieces * len(holders & set(cap.targets)) / max(len(holders & slow), lacking, 1)


def _part(read: Call, begin: float, end: float) -> float:
    """Of the read's time, how much lay between those two."""
    if begin <= read.begin and read.end <= end:
        return 1
    return (min(read.end, end) - max(read.begin, begin)) / (read.end - read.begin)


def _held(key: Key, read: Call) -> Store | None:
    """The object that the key held at the end of the read, by the leaders' logs."""
    gone = {drop.object for drop in key.drops if not drop.node and drop.time <= read.end}
    stores = [store for store in key.stores if store.time <= read.end and store.object not in gone]
    return max(stores, key=lambda store: store.time, default=None)


def _was_stored(key: Key, read: Call) -> bool:
    gone = {drop.object for drop in key.drops if not drop.node and drop.time < read.begin}
    return any(store.time <= read.end and store.object not in gone for store in key.stores)
