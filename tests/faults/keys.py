"""The promises about one key: bytes, losers, one winner, misses, leases, refusals, remove and clear."""

import bisect
import math
from collections import Counter
from collections.abc import Iterator
from dataclasses import replace
from itertools import accumulate, combinations, pairwise

from history import Call, Drop, rack_of
from key import Key
from links import Links
from outages import GRACE_S, LOSES_MEMORY, REBUILD_S, SETTLED_S, Outages

LEASE_S = 2
TICKET_S = 5  # An object was placed at most this long before it was stored.
STATUS_S = 2  # Within this, the pool's status has asked every server.
HURRIED_S = 1  # A call with less time than this may simply run out of it.
# How a read that could not ask may end. A get, and a restore past its first gap, give no reason.
_NO_ANSWER = ("timeout", "unavailable", "overloaded", None)
_NODES_FAILED = ("lost", "lost in a rebuild", "superseded", "replaced", "too many holders out")
# For how much of a hold a read of a held object may end so. No shard says "miss" while it is being rebuilt.
_HELD_S = {"miss": math.inf, None: math.inf, "unavailable": REBUILD_S}
_TOO_SLOW = ("timeout", "overloaded", None)

Violation = tuple[str, str]


class _Latest:
    """Finds, among the calls that had ended by some time, the one that began last."""

    def __init__(self, calls: list[Call]) -> None:
        calls = sorted(calls, key=lambda call: call.end)
        self._ends = [call.end for call in calls]
        self._latest = list(accumulate(calls, lambda a, b: b if b.begin > a.begin else a))

    def before(self, time: float) -> Call | None:
        count = bisect.bisect_left(self._ends, time)
        return self._latest[count - 1] if count else None


class KeyCheck:
    """`skew` is how far two clocks may disagree. Unless the pool is `full`, it has no reason to evict."""

    def __init__(
        self, key: Key, outages: Outages, links: Links, tally: Counter, *, skew: float, full: bool
    ) -> None:
        self._links = links
        self._outlives_every_fault = outages.are_all_allowed and key.copies != 1
        self._key, self._outages, self._tally, self._skew, self._full = key, outages, tally, skew, full
        stored = [(call, write) for write, (call, result) in key.puts.items() if result == "stored"]
        read = [(call, write) for call, write in key.hits if write is not True and write in key.puts]
        # The calls during which the key is known to have held a certain write, and to have held any.
        self._sightings = sorted(stored + read, key=lambda sighting: sighting[0].end)
        self._glimpses = [call for call, result in key.puts.values() if result == "exists"]
        self._glimpses += [call for call, write in key.hits if write is True]
        self._published_by = {write: call.end for call, write in reversed(self._sightings)}
        self._put_began = {id(call): key.puts[write][0].begin for call, write in self._sightings}
        self._put_seen = {id(call): key.puts[write] for call, write in self._sightings}
        self._present = _Latest([call for call, _ in self._sightings] + self._glimpses)
        self._stored = _Latest([call for call, _ in stored])
        self._leased = _Latest([call for call, _ in key.hits if call.kind == "lookup"])

    def violations(self) -> Iterator[Violation]:
        for check in (
            self._bytes,
            self._layouts,
            self._sources,
            self._winners,
            self._successions,
            self._misses,
            self._refusals,
        ):
            for promise, text in check():
                yield promise, f"{self._key.name}: {text}"

    def _bytes(self) -> Iterator[Violation]:
        for call, write in self._key.hits:
            if write is True:
                continue
            put, result = self._key.puts.get(write, (None, None))
            if not put or put.begin > call.end + self._skew:
                yield "bytes", f"no Put of this key had sent the bytes returned by {call}"
            elif result in ("refused", "exists"):
                yield "losers", f"{call}, returned the bytes of {put} and was told '{result}'"

    def _layouts(self) -> Iterator[Violation]:
        """ "Stored" needs enough nodes, in enough racks, though some may have failed during the Put."""
        for store in self._key.stores:
            nodes = self._key.placed_on(store, self._skew)
            wanted = self._key.copies or store.pieces + 1
            racks = min(wanted, 2) if self._key.copies else wanted
            cut_up = self._key.copies and store.pieces > 1
            apart = self._outages.most_racks(nodes, store.time - TICKET_S, store.time)
            if cut_up or len(nodes) < wanted or apart < racks:
                yield "stored", f"an object of {store.pieces} pieces was stored on {sorted(nodes)} alone"
            self._tally[f"objects stored: in {store.pieces} + {wanted - store.pieces}"] += 1

    def _sources(self) -> Iterator[Violation]:
        """Whatever is seen was put, and has not been cleared or removed since."""
        for call, write in self._sightings:
            if promise := self._forbids(write, call):
                yield promise, f"{call}, returned a write that had been {promise} before it began"
        possible = [write for write, (_, result) in self._key.puts.items() if result in ("stored", "unknown")]
        for call in self._glimpses:
            begun = [write for write in possible if self._key.puts[write][0].begin <= call.end + self._skew]
            if all(self._forbids(write, call) for write in begun):
                promise = self._forbids(begun[-1], call) if begun else "exists"
                yield promise, f"no Put can have been there for {call}, which found one"

    def _forbids(self, write: int, call: Call) -> str | None:
        def confirmed_since(time: float, erasures: list[Call]) -> list[Call]:
            return [
                e
                for e in erasures
                if time + self._skew < e.begin and e.end + self._skew < call.begin and e.results[0]
            ]

        put, published = self._key.puts[write][0], self._published_by.get(write, math.inf)
        if confirmed_since(published, self._key.clears):
            return "cleared"
        # A Remove ends the key's claim too, so a Put that had said "unknown" cannot land after it.
        if confirmed_since(min(published, put.end), self._key.removes):
            return "removed"
        return None

    def _winners(self) -> Iterator[Violation]:
        for (one, first), (other, second) in pairwise(self._sightings):
            begin = min(one.begin, other.begin)
            if first == second or self._ending(begin, other.end, one, other):
                continue
            if not self._stand_in(first, second, begin, other):
                yield "winners", f"it held one write for {one}, and another for {other}, with no end between"

    def _successions(self) -> Iterator[Violation]:
        """Of any two Puts that were told "stored", the object of one had gone before the other was stored.

        `_winners` asks only for some end of the key near the two calls. If they overlap, that may be the end
        of a third object, or one end may serve for several pairs. So this follows each object by its id in
        the leaders' logs.
        """
        stored_at = {}
        for store in sorted(self._key.stores, key=lambda store: store.time):
            stored_at.setdefault(store.object, store.time)

        # Each Put needs an object of its own. If any assignment works, so does giving the earliest object to
        # the Put that ends first.
        puts = sorted(
            (call for call, result in self._key.puts.values() if result == "stored"),
            key=lambda call: call.end,
        )
        writers, unclaimed = {}, dict(stored_at)
        for call in puts:
            fits = (
                name
                for name, time in unclaimed.items()
                if call.begin - self._skew <= time <= call.end + self._skew
            )
            if (name := next(fits, None)) is None:
                yield "winners", f"no leader stored an object of its own for {call}"
            else:
                writers[name] = call
                del unclaimed[name]

        ends = {}
        for drop in sorted(self._key.drops, key=lambda drop: drop.time):
            if not drop.node:
                ends.setdefault(drop.object, drop)
        for first, second in combinations(stored_at, 2):
            # An object may go before its writer is told, so the first to be stored need not be the older.
            between = [
                ends[gone].reason
                for gone, heir in ((first, second), (second, first))
                if gone in ends and ends[gone].time <= stored_at[heir] + self._skew
            ]
            # A rebuilt shard logs nothing of an object that it never hears of. `_winners` judges those.
            if not between and self._outages.rebuilding(stored_at[first], stored_at[second]):
                between = ["lost in a rebuild"]
            if not between:
                yield (
                    "winners",
                    f"objects {first} and {second} were both stored, and neither had gone by then",
                )
            elif first in writers and second in writers and writers[second].begin < writers[first].end:
                self._tally[f"overlapping Puts that were both stored: {between[0]} in between"] += 1

    def _stand_in(self, first: int, second: int, begin: float, call: Call) -> bool:
        """A shard shows an older object from a node that was away, until it hears of the younger.

        The key has held the `first` write since `begin`, and `call` saw the `second`.
        """

        def superseded(since: float, until: float) -> bool:
            times = (drop.time for drop in self._key.drops if drop.reason == "superseded")
            return any(since - self._skew <= time <= until + self._skew for time in times)

        older = min(first, second, key=self._published_by.get)
        if not self._outages.nodes_out(self._key.puts[older][0].begin, call.end):
            return False
        if older == first:
            return superseded(begin, call.end)
        return superseded(call.begin, call.end + GRACE_S) and self._outages.rebuilding(call.end, call.end)

    def _displaced(self, witness: Call, call: Call) -> bool:
        """Whether what the witness saw made way for a piece of a later Put, whose node had been away."""
        stored = {store.object: store.time for store in reversed(self._key.stores)}
        unknown = [put for put, result in self._key.puts.values() if result == "unknown"]

        def was_vacant(name: str, since: float, until: float) -> bool:
            """A Put can have landed only while the key seemed not to hold that object."""
            gone = any(not d.node and d.object == name and d.time <= until for d in self._key.drops)
            return until > since and bool(gone or self._outages.rebuilding(since, until))

        def has_successor(drop) -> bool:
            since, rivals = stored.get(drop.object), unknown
            if since is None:  # No leader called it stored, so it is of one of those Puts itself.
                own = min(unknown, key=lambda put: put.begin, default=None)
                since, rivals = own.begin if own else math.inf, [put for put in unknown if put is not own]
            later = [time for name, time in stored.items() if name != drop.object and time > since]
            later += [put.begin for put in rivals if was_vacant(drop.object, since, put.end + self._skew)]
            return any(time < drop.time and self._outages.nodes_out(time, drop.time) for time in later)

        return any(
            has_successor(drop)
            for drop in self._key.drops
            if drop.reason == "superseded" and not drop.node
            if witness.begin - self._skew <= drop.time <= call.end + self._skew
        )

    def _misses(self) -> Iterator[Violation]:
        for call, reason in self._key.misses:
            witness = self._present.before(call.begin - self._skew)
            if not witness:
                continue
            excuse = self._excuse(call, reason, witness)
            lease = self._leased.before(call.begin - self._skew)
            if not excuse and self._outlives_every_fault:
                yield "gate", f"every fault since {witness} was allowed, yet '{reason}' for {call}"
            elif not excuse:
                yield "saved", f"it was there for {witness}, yet '{reason}' for {call}"
            elif lease and call.end + self._skew < lease.begin + LEASE_S:
                excuse = self._excuse(call, reason, lease, leased=True)
                if not excuse:
                    yield "lease", f"it was leased by {lease}, yet '{reason}' for {call}"
            self._tally[f"misses of saved keys: {excuse or 'unexplained'}"] += 1
        for call, write in self._key.hits:
            lease = self._leased.before(call.begin)
            if write is not True and lease and lease.begin + LEASE_S / 2 < call.begin < lease.begin + LEASE_S:
                self._tally["hits late in a lease"] += 1

    def _refusals(self) -> Iterator[Violation]:
        """A pool that has room takes a Put that has time, whatever has become of one rack."""
        for call, result in self._key.puts.values():
            if result != "refused" or self._full or call.timeout < HURRIED_S:
                continue
            if excuse := self._why_refused(call):
                self._tally[f"refused Puts: {excuse}"] += 1
            else:
                yield "refused", f"the pool had room, yet it refused {call}"

    def _why_refused(self, call: Call) -> str | None:
        begin, end = call.begin - self._skew, call.end + self._skew
        if self._outages.cuts_off(call):
            return "cut off"
        if self._outages.frozen(begin, end):
            return "machine stalled"
        if self._outages.rebuilding(begin - REBUILD_S, end):
            return "rebuilding"
        out = self._outages.nodes_out_of_reach(begin, end)
        if len(set(map(rack_of, out))) > 1:
            return "racks out"
        # It may wait for one writer's claim after another's, and for a silent node with each.
        rivals = {c.process.client for c, _ in self._key.puts.values() if c.begin <= end and begin <= c.end}
        if call.end - call.begin > 0.9 * call.timeout and self._outages.count_faults(begin, end, rivals) > 1:
            return "out of time under several faults"
        if self._outages.slowed(begin, end):
            return "slow links"
        if len(set(map(rack_of, out | self._outages.lagging(begin, end)))) > 1:
            return "racks out or lagging"
        if any(e.begin <= end and begin <= e.end for e in self._key.removes + self._key.clears):
            return "removed or cleared meanwhile"
        return None

    def _excuse(self, call: Call, reason: str | None, witness: Call, leased: bool = False) -> str | None:
        excuse = self._explanation(call, reason, witness, leased)
        return None if self._outlives_every_fault and excuse in _NODES_FAILED else excuse

    def _explanation(self, call: Call, reason: str | None, witness: Call, leased: bool) -> str | None:
        if ending := self._ending(witness.begin, call.end, witness, leased=leased, at=call.begin):
            return ending
        if self._displaced(witness, call):
            return "superseded"
        if reason in _NO_ANSWER and call.timeout < HURRIED_S:
            return "hurried"
        if reason in _NO_ANSWER and self._outages.cuts_off(call):
            return "cut off"
        if reason == "size":
            return None
        if reason in _HELD_S and self._outages.holds(witness.begin, call.begin, call.end, _HELD_S[reason]):
            return "held"
        if reason != "corrupt" and self._outages.rebuilding(call.begin, call.end):
            return "rebuilding"
        if reason != "corrupt" and self._outages.frozen(call.begin, call.end):
            return "machine stalled"
        born = self._born(call.begin)
        rotten = self._outages.nodes_hit({"rot"}, born, call.end)
        rotten |= self._outages.nodes_hit({"torn"}, call.begin - self._skew, call.end + self._skew)
        out = self._outages.nodes_out_of_reach(call.begin - self._skew, call.end + self._skew) | rotten
        if reason == "corrupt" and not rotten:
            return None
        failed = self._gone(born, call.end) | self._unheard(born, call.begin - self._skew, call.end)
        if reason != "miss":  # An object whose nodes are only away is "unavailable".
            failed |= out
        since = self._held_since(born, call.begin, call.end)
        if out and self._key.cannot_outlive(failed, call.end + self._skew, since):
            return "too many holders out"
        if reason in _TOO_SLOW and self._links.cannot_carry(call, self._key):
            return "more than a link carries"
        if self._links.were_full(call, self._key, reason):
            return "holders' links were full"
        return None

    def missing(self, call: Call) -> set[str]:
        """The nodes from which that call may have been unable to read it."""
        out = self._outages.nodes_out_of_reach(call.begin - self._skew, call.end + self._skew)
        return out | self._gone(self._born(call.begin), call.end)

    def _ending(
        self, begin: float, end: float, *witnesses: Call, leased: bool = False, at: float | None = None
    ) -> str | None:
        """What may have ended, in that time, the object that one of the `witnesses` saw.

        With `at`, it must still have been gone then, so a node that was back by then explains nothing.
        """
        put_began = min(self._put_began.get(id(witness), -math.inf) for witness in witnesses) - self._skew
        begin, end = begin - self._skew, end + self._skew
        drops = [drop for drop in self._key.drops if not drop.node and begin <= drop.time <= end]
        reasons = {drop.reason for drop in drops}
        for name, calls in (("removed", self._key.removes), ("cleared", self._key.clears)):
            for call in calls:
                # One that was not confirmed may land at any later time, but then the log says so. Even so, it
                # takes no Put that began after it was over.
                over = call.end if call.results else call.begin + call.timeout
                late = name in reasons and not (call.results and call.results[0])
                late = late and put_began <= over
                if call.begin <= end and (late or begin <= over):
                    return name
        for drop in drops:
            seen = drop.reason == "replaced" and any(self._may_have_seen(each, drop) for each in witnesses)
            if seen and (why := self._why_replaced(begin, drop)):
                return why
        evictions = [drop.time for drop in drops if drop.reason == "evicted"]
        if not leased and any(self._full or self._outages.ssd_behind(time) for time in evictions):
            return "evicted"
        # A Put that was stored saw its own object, whatever had become of earlier ones.
        own = all(witness.kind == "publish" and id(witness) in self._put_began for witness in witnesses)
        born = put_began if own else self._born(begin)
        since = self._held_since(born, begin, end)
        # That each replica was given up for a reason is checked apart, in checker.py.
        if reasons & {"lost", "damaged"} and self._key.cannot_outlive(self._gone(born, end), end, since):
            return "lost"
        unheard = self._unheard(born, begin if at is None else at - self._skew, end)
        if unheard and self._key.cannot_outlive(unheard | self._gone(born, end), end):
            return "lost in a rebuild"
        return None

    def _unheard(self, born: float, away_since: float, end: float) -> set[str]:
        """A node that is asked to stop keeps its replicas, unless it has yet to hear of their publish."""
        in_doubt = [
            put for put, result in self._key.puts.values() if result == "unknown" and put.begin <= end
        ]
        young = [(put.begin, min(put.end, end) + SETTLED_S) for put in in_doubt]
        stopped = {node for span in young for node in self._outages.nodes_hit({"stop"}, *span)}
        return self._outages.unheard(born, away_since, end, LOSES_MEMORY - {"stop"}) | (
            self._outages.unheard(born, away_since, end, {"stop"}) & stopped
        )

    def _may_have_seen(self, witness: Call, drop: Drop) -> bool:
        """Whether it can have seen the object that was dropped, and not the one that took its place."""
        if witness.begin > drop.time + self._skew:
            return False
        if id(witness) not in self._put_seen:
            return True
        put, result = self._put_seen[id(witness)]
        times = [store.time for store in self._key.stores if store.object == drop.object]
        if result != "stored":
            return all(put.begin - self._skew <= time for time in times)
        return any(put.begin - self._skew <= time <= put.end + self._skew for time in times)

    def _why_replaced(self, seen: float, drop: Drop) -> str | None:
        """Only a Put that lands takes an object's place, and only while that cannot be read."""
        early, late = drop.time - self._skew, drop.time + self._skew
        if not any(
            put.begin <= late and early <= put.end + TICKET_S * (result == "unknown")
            for put, result in self._key.puts.values()
            if result in ("stored", "unknown")
        ):
            return None
        if self._outages.holds(seen, drop.time, drop.time):
            return "replaced while held"
        if self._outages.frozen(early, late):
            return "replaced"
        # What went with the object is no cause of its going.
        causes = [
            d for d in self._key.drops if (d.reason, d.object) != ("replaced", drop.object) or d.time < seen
        ]
        born = self._born(early)
        failed = self._outages.nodes_hidden(early, late) | self._unheard(born, early, late)
        failed |= self._gone(born, early, but=drop)
        since = self._held_since(born, early, late)
        return "replaced" if replace(self._key, drops=causes).cannot_outlive(failed, late, since) else None

    def _born(self, time: float) -> float:
        """A time at which the object that the key held then had not yet lost a replica."""
        if put := self._stored.before(time - self._skew):
            return put.begin - self._skew
        return min((put.begin for put, _ in self._key.puts.values()), default=time) - self._skew

    def _held_since(self, born: float, seen: float, end: float) -> float:
        """No object from before this can be the one that was `seen`: it needs a vacant key or a rebuild."""
        vacated = any(
            not drop.node and drop.reason != "replaced" and born <= drop.time <= seen + self._skew
            for drop in self._key.drops
        )
        return -math.inf if vacated or self._outages.rebuilding(born, end) else born

    def _gone(self, begin: float, end: float, but: Drop | None = None) -> set[str]:
        """The nodes that gave up a replica in that time, whenever the leader noticed.

        One that is evicted or moved must leave its object as safe as before, unless the whole object goes
        with it. What is swept up after a loss did not cause that loss.
        """
        ends = [drop for drop in self._key.drops if not drop.node and drop.time <= end + self._skew]
        ends = [drop for drop in ends if drop != but]
        # One that a Put has replaced is out of the question for as long as its successor has the key.
        if self._held_since(begin, end, end) == begin:
            ends = [drop for drop in ends if drop.reason != "replaced"]
        ended = {drop.object for drop in ends if drop.reason not in ("lost", "damaged")}
        emptied = self._outages.nodes_hit(LOSES_MEMORY, begin, end)
        # An object that was still there when the pool called itself whole had been repaired.
        over = min((drop.time for drop in ends if drop.time >= begin), default=end)
        begin = max(begin, self._outages.last_whole(over - STATUS_S) - self._skew)
        return {
            drop.node
            for drop in self._key.drops
            if drop.node and begin <= drop.time
            if drop.reason in ("lost", "damaged") or drop.object in ended
            if drop.time <= end + self._skew or (drop.reason == "lost" and drop.node in emptied)
        }
