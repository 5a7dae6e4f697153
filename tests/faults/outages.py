"""What the faults of a run can excuse. A fault that the documents say is survived excuses nothing."""

import bisect
import itertools
import math
from collections import defaultdict
from collections.abc import Iterator

from history import Call, Fault, History, Process, rack_of

RETURN_S = 4  # A process is back in service this long after its fault ends.
HEARTBEAT_S = 0.25  # A node was last heard at most this long before its fault began.
ABSENT_S = 1.5  # A node that is silent this long is absent,
GRACE_S = 12  # and after this much more its replicas count as lost.
SUSPECT_S = 0.25  # A metadata server that stalls this long may be failed over.
REPLACED_S = 3  # A shard is rebuilt once its only copy has been silent this long.
REJOIN_S = 3  # A metadata server is a backup again this long after its fault ends.
FROZEN_S = 1  # A node that stalls this long may seem absent.
REBUILD_S = 15  # A shard that has lost every copy takes no Puts for this long.
SETTLED_S = 20  # A node has heard of a publish by then, since no fault on its links lasts that long.
NOTICED_S = 30  # What a restarted node has lost is known by then, even behind other faults.
BEHIND_S = 10  # An SSD that a busy machine has held up takes everything again within this.
LOSES_MEMORY = {"kill", "power", "stop", "wipe", "rewind"}
LOSES_SSD = {"power", "wipe", "rewind"}  # A machine that loses power may be given new disks.
# With these, the metadata servers go on hearing every process.
HEARD = {"rot", "torn", "lag", "fill", "slow", "strand", "split"}
_METAS = {"meta-a", "meta-b", "meta-c"}

Span = tuple[float, float]


def overlaps(spans: list[Span], begin: float, end: float) -> bool:
    return any(first <= end and begin <= last for first, last in spans)


def stalled(process: Process, begin: float, end: float) -> float:
    """For how much of that time the process did not run."""
    return sum(
        min(last, end) - max(first, begin) for first, last in process.stalls if first < end and begin < last
    )


def _merged(spans: list[Span]) -> list[Span]:
    merged = []
    for first, last in sorted(spans):
        if merged and first <= merged[-1][1]:
            merged[-1] = (merged[-1][0], max(last, merged[-1][1]))
        else:
            merged.append((first, last))
    return merged


def _common(one: list[Span], other: list[Span]) -> list[Span]:
    return [(max(a, c), min(b, d)) for a, b in one for c, d in other if a <= d and c <= b]


def _lingering(spans: list[Span]) -> list[Span]:
    return _merged([(first, last + RETURN_S) for first, last in spans])


def _dead_ends(faults: list[Fault]) -> Iterator[Fault]:
    """A stranded server is reached through another. Its callers are cut off only if the rest are down."""
    down = defaultdict(list)
    for fault in faults:
        if fault.kind not in {*HEARD, "link"}:
            for target in fault.targets:
                down[target].append((fault.begin, fault.end))
    for strand in faults:
        if strand.kind == "strand":
            spans = [(strand.begin, strand.end)]
            for other in _METAS - set(strand.targets):
                spans = _common(spans, _merged(down[other]))
            yield from (Fault("cut", list(strand.callers), *span) for span in spans)


def _lone_leaders_replaced(faults: list[Fault]) -> Iterator[Span]:
    """From when a server that had dropped both backups has been silent long enough to be replaced (R10)."""
    silences = [fault for fault in faults if fault.kind not in {*HEARD, "link"}]
    silent = {name: _merged([(f.begin, f.end) for f in silences if name in f.targets]) for name in _METAS}
    for last in _METAS:
        both = _common(*(silent[other] for other in _METAS - {last}))
        alone = [(a + SUSPECT_S, b + REJOIN_S) for a, b in both if b - a > SUSPECT_S]
        for begin, end in silent[last]:
            if overlaps(alone, begin, begin) and end - begin >= REPLACED_S:
                yield begin + REPLACED_S, end


class Outages:
    """For a pool with three metadata servers and three etcd members."""

    def __init__(self, history: History) -> None:
        self._faults: dict[str, list[Fault]] = defaultdict(list)
        # A brief stall may set off a failover, but it puts nothing out of service.
        brief = [f for f in history.faults if f.kind == "stall" and f.end - f.begin <= FROZEN_S]
        lasting = [fault for fault in history.faults if fault not in brief]
        for fault in [*lasting, *_dead_ends(lasting)]:
            for target in fault.targets:
                self._faults[target].append(fault)
        self._out = {
            name: _lingering([(f.begin, f.end) for f in faults if f.kind not in HEARD])
            for name, faults in self._faults.items()
        }
        self.are_all_allowed = history.is_all_allowed
        self._ssds_behind = [(time, time + BEHIND_S) for time in history.ssds_behind_at]
        self._holds = [(fault.begin, fault.end) for fault in history.faults if fault.kind == "hold"]
        self._with_ssd = history.nodes_with_ssd
        self._labellings = history.labellings
        self._whole_at = sorted(history.whole_at)
        self._nodes = [name for name in self._faults if name.startswith("store")]

        # A client that stalls with no fault upon it shows that the machine is starved, servers included.
        # Where there are several machines, each writes down its own stalls as faults.
        starved = [
            stall
            for process in ([] if history.machines else history.processes)
            for stall in process.stalls
            if not any(
                f.kind == "pause" and overlaps([stall], f.begin, f.end)
                for f in self._faults.get(process.client, [])
            )
        ]
        self._frozen = _lingering([(a, b) for a, b in starved if b - a > FROZEN_S])
        suspected = _lingering([(a, b) for a, b in starved if b - a > SUSPECT_S])
        suspected += _lingering([(f.begin, f.end) for f in brief if _METAS.intersection(f.targets)])

        no_copy = self._at_once("meta", 3)
        no_failover = _common(self._at_once("etcd", 2), self._at_once("meta", 1) + suspected)
        self._no_metadata = _lingering(no_copy) + _lingering(no_failover)
        restarts = [f for f in history.faults if f.kind in LOSES_MEMORY and "meta" in " ".join(f.targets)]
        self._rebuilds = [
            span
            for span in _lingering(no_copy)
            if any(overlaps([span], f.begin, f.end + RETURN_S) for f in restarts)
        ]
        self._rebuilds += [
            (first, last)
            for first, last in _lingering(list(_lone_leaders_replaced(lasting)))
            if any(first - REPLACED_S <= time <= last for time in history.rebuilds_at)
        ]

    def _at_once(self, role: str, count: int) -> list[Span]:
        """When that many servers of the role were out together."""
        found = []
        for group in itertools.combinations(
            [s for name, s in self._out.items() if name.startswith(role)], count
        ):
            common = [(-math.inf, math.inf)]
            for spans in group:
                common = _common(common, spans)
            found += common
        return _merged(found)

    def cuts_off(self, call: Call) -> bool:
        """Whether the caller may have been unable to get any answer."""
        span = call.begin, call.end
        return (
            overlaps(self._out.get(call.process.client, []), *span)
            or overlaps(self._no_metadata, *span)
            or stalled(call.process, *span) > call.timeout / 2
        )

    def frozen(self, begin: float, end: float) -> bool:
        """Whether the machine stood still for so long that every node may have seemed absent."""
        return overlaps(self._frozen, begin, end)

    def ssd_behind(self, time: float) -> bool:
        return overlaps(self._ssds_behind, time, time)

    def count_faults(self, begin: float, end: float, writers: set[str]) -> int:
        """Those that can hold up a Put: on a node, a metadata server, or such a writer. A rack's is one."""
        return len(
            {
                f.name or id(f)
                for name, faults in self._faults.items()
                for f in faults
                if (name in writers or name.startswith(("store", "meta")))
                and f.kind not in ("rot", "torn", "fill")
                and f.begin <= end
                and begin <= f.end
            }
        )

    def slowed(self, begin: float, end: float) -> bool:
        """Whether any link was capped."""
        slow = [(f.begin, f.end) for faults in self._faults.values() for f in faults if f.kind == "slow"]
        return overlaps(_lingering(slow), begin, end)

    def rebuilding(self, begin: float, end: float) -> bool:
        """Whether a shard may have had no copy, and so have known only what the nodes had told it since."""
        return overlaps(self._rebuilds, begin, end)

    def holds(self, seen: float, begin: float, end: float, first_s: float = math.inf) -> bool:
        """Whether what was `seen` then may have been held between those times, in a hold's first seconds."""
        return overlaps([(a, min(b, a + first_s)) for a, b in self._holds if seen <= a], begin, end)

    def unheard(self, born: float, away_since: float, end: float, kinds: set[str]) -> set[str]:
        """The nodes of whose replicas, made after `born`, a rebuilt shard may never have heard.

        Each went out before the rebuild had ended. It then met a fault of those `kinds`, or had not returned
        by `away_since`. Whatever a node loses later is logged.
        """
        rebuilds = [(a, b + REBUILD_S) for a, b in self._rebuilds if overlaps([(a, b)], born, end)]
        return {
            node
            for began, ended in rebuilds
            for node in self._nodes
            for first, last in self._out[node]
            if first <= min(ended, end) and born <= last
            if max(began, away_since) <= last
            or node in self.nodes_hit(kinds, max(first, born), min(last, end))
        }

    def last_whole(self, time: float) -> float:
        """When the pool had last said, by then, that every object had all its redundancy."""
        count = bisect.bisect_left(self._whole_at, time)
        return self._whole_at[count - 1] if count else -math.inf

    def most_racks(self, nodes: set[str], begin: float, end: float) -> int:
        """In how many racks they were, by the labels of any one moment in that time."""
        if not self._labellings:
            return len(set(map(rack_of, nodes)))
        ends = [since for since, _ in self._labellings[1:]] + [math.inf]
        return max(
            len({labels.get(node, node) for node in nodes})
            for (since, labels), until in zip(self._labellings, ends, strict=True)
            if since <= end and begin <= until
        )

    def nodes_out(self, begin: float, end: float) -> set[str]:
        return {node for node in self._nodes if overlaps(self._out[node], begin, end)}

    def nodes_hidden(self, begin: float, end: float) -> set[str]:
        """Those that a leader may not have heard, or that had yet to say what they hold."""
        return self.nodes_out(begin, end) | self._still_starting(begin, end)

    def nodes_out_of_reach(self, begin: float, end: float) -> set[str]:
        """Of clients. Such a node need not be absent, so this explains a failed read and nothing else."""
        split = self.nodes_hit({"split"}, begin - RETURN_S, end)
        return self.nodes_hidden(begin, end) | split

    def _still_starting(self, begin: float, end: float) -> set[str]:
        """A node that starts while its only drive lags cannot say what it holds until that is over."""
        return {
            node
            for node in self._nodes
            for lag in self._faults[node]
            if lag.kind == "lag" and begin <= lag.end + RETURN_S
            for stop in self._faults[node]
            if stop.kind in LOSES_MEMORY and lag.begin <= stop.end <= min(lag.end, end)
        }

    def nodes_hit(self, kinds: set[str], begin: float, end: float) -> set[str]:
        return {
            node
            for node in self._nodes
            if any(f.kind in kinds and f.begin <= end and begin <= f.end for f in self._faults[node])
        }

    def lagging(self, begin: float, end: float) -> set[str]:
        """The nodes that have a drive, and whose drive lagged."""
        return self.nodes_hit({"lag"}, begin, end) & self._with_ssd

    def last_began(self, kind: str, node: str, time: float) -> float:
        """When the node's run of such faults began, of which the last was at or before that time."""
        for fault in sorted(self._faults[node], key=lambda fault: -fault.begin):
            if fault.kind == kind and fault.begin <= time <= fault.end + NOTICED_S:
                time = fault.begin
        return time

    def may_have_lost(self, node: str, time: float, kinds: set[str] = LOSES_MEMORY) -> bool:
        """Whether a leader had a reason, then, to give up a replica on the node."""
        away = any(first + GRACE_S <= time <= last for first, last in self._out.get(node, []))
        return away or node in self.nodes_hit(kinds, time - NOTICED_S, time)
