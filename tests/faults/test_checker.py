"""The checker must pass what the documents allow, and fail a history that differs from that by one event."""

import copy
import math
from collections import Counter

import checker
import gate
import pytest
from history import OPERATOR, Act, Call, Drop, Fault, History, Process, Roll, Store, digest
from traffic import payload, size_of, stored_size_of, writer_of

METAS = ["meta-a", "meta-b", "meta-c"]


class Story:
    """A history of one key. Write 1 is stored at time 0, on the nodes `on`, and a call takes 0.1 s."""

    def __init__(self, on: str = "a b", pieces: int = 1, namespace: str = "usual", key: str = "k") -> None:
        self._layout = pieces, frozenset(f"store-{name}" for name in on.split())
        self._namespace, self._key, self._digest = namespace, key, digest(namespace, key)
        self.process = Process("client-a")
        self.history = History(processes=[self.process])
        self.put(0, 1)

    def call(self, kind: str, time: float, result: object, took: float = 0.1, timeout: float = 5, **more):
        keys = [] if kind == "clear" else [self._key]
        self.history.calls.append(
            Call(self.process, kind, self._namespace, keys, timeout, time, time + took, [result], **more)
        )
        return self

    def put(self, time: float, write: int, result: str = "stored", took: float = 0.1, logged: bool = True):
        """A leader stores it just before the call ends, as an object with the number of the write."""
        if result == "stored" and logged:
            self.history.stores.append(Store(time + took - 0.01, self._digest, str(write), *self._layout))
        if result in ("stored", "unknown"):
            self._latest = write
        return self.call("publish", time, result, took, writes=[write])

    def hit(self, time: float, write: int | str = 1, **more):
        return self.call("restore", time, write, **more)

    def miss(self, time: float, reason: str = "miss", **more):
        return self.call("restore", time, None, stopped_by=reason, **more)

    def drop(self, time: float, reason: str, *nodes: str | None, write: int | None = None, **more):
        """None stands for the object, which is that of the latest Put so far unless `write` names another."""
        name = str(write or self._latest)
        self.history.drops += [Drop(time, self._digest, node, reason, name, **more) for node in nodes]
        return self

    def evict(self, time: float, write: int | None = None):
        return self.drop(time, "evicted", "store-a", "store-b", None, write=write)

    def replace(self, time: float, result: str = "stored"):
        """Write 2 takes the place of write 1."""
        return self.drop(time + 0.05, "replaced", *self._layout[1], None).put(time, 2, result)

    def lose(self, time: float):
        return self.drop(time, "lost", "store-a", "store-b", None)

    def fault(self, kind: str, begin: float, end: float, *targets: str, by: str | None = None):
        self.history.faults.append(Fault(kind, list(targets), begin, end, allowed_by=by))
        return self

    def label(self, time: float, **racks: str):
        self.history.labellings.append((time, {f"store-{node}": rack for node, rack in racks.items()}))
        return self

    def roll(self, begin: float, end: float, fill: float = 0.96):
        self.history.rolls.append(Roll(fill, begin, end))
        return self

    def strand(self, servers: list[str], *callers: str):
        self.history.faults.append(Fault("strand", servers, 1, 9, callers=callers))
        return self

    def whole(self, time: float):
        self.history.whole_at.append(time)
        return self

    def slow(self, mbit_per_s: float, *hosts: str, since: float = 1, until: float = 30):
        self.history.faults += [Fault("slow", [host], since, until, mbit_per_s) for host in hosts]
        return self

    def crowd(self, time: float, readers: int, took: float = 4, miss_at: float = 10, **more):
        """So many reads at once, and one more that times out."""
        for _ in range(readers):
            self.hit(time, took=took, **more)
        return self.miss(miss_at, "timeout", took=5)

    def stall(self, begin: float, end: float):
        self.process.stalls.append((begin, end))
        return self

    def broken(self, **options) -> set[str]:
        return {promise for promise, _ in checker.check(self.history, **options)[0]}


def outdated() -> Story:
    """Write 1 is given up with its nodes and write 2 is stored. Then the nodes return as the index dies."""
    story = Story().fault("cut", 1, 20, "store-a", "store-b").lose(15).put(16, 2)
    return story.fault("kill", 30, 31, *METAS)


def emptied(kind: str, confirmed: bool) -> Story:
    """A Remove or a Clear takes write 1, whether or not its client hears so."""
    return Story().call(kind, 1, confirmed).drop(1.05, {"remove": "removed", "clear": "cleared"}[kind], None)


def missed(since: float = 1, kind: str = "cut") -> Story:
    """A Remove is confirmed at 15.1, and a node is out from `since` until 20."""
    return Story().fault(kind, since, 20, "store-a").call("remove", 15, True)


def given_up_twice() -> Story:
    """The nodes of write 2 are given up, and write 1 is back in its place."""
    away = Story().evict(1).put(2, 2).fault("pause", 3, 59, "store-a", "store-b")
    return away.lose(20).hit(30, 1)


def torn() -> Story:
    """A node restarts on a torn disk, and the pool's status finds nothing wrong with it from 4 on."""
    return Story().fault("kill", 1, 2, "store-a").fault("torn", 1, 4, "store-a")


def in_pieces(**more) -> Story:
    return Story("a b c d e", pieces=4, **more)


def bereft() -> Story:
    return in_pieces().fault("kill", 1, 2, "store-a").drop(3, "lost", "store-a")


def in_racks() -> Story:
    return Story("a1 b1 c1 d1 e1", pieces=4)


def large(on: str = "a", namespace: str = "single", **more) -> Story:
    """In 5 s, a link of 80 Mbit/s carries eight of it to readers, and not nine."""
    key = next(key for key in map(str, range(9999)) if 4.9e6 < stored_size_of(key) < 5.2e6)
    return Story(on, namespace=namespace, key=key, **more)


def with_a_bystander() -> Story:
    """A read past gaps wants a chunk from a crowded link, and goes without one on another node too."""
    story, other = large().slow(80, "store-a").crowd(10, 20), Story("b", namespace="single")
    story.history.calls += other.history.calls
    story.history.stores += other.history.stores
    read = next(call for call in story.history.calls if call.stopped_by)
    read.keys, read.results, read.past_gaps = [*read.keys, "k"], [None, None], True
    return story


def twice(second_by: str | None, **more) -> Story:
    """A node is destroyed with the gate's leave, and then another."""
    story = Story(**more).fault("wipe", 1, 9, "store-a", by="gate")
    return story.fault("wipe", 2, 9, "store-b", by=second_by)


def away(kind: str, until: float, by: str = "gate") -> Story:
    return in_pieces().fault(kind, 1, until, "store-a", by=by)


ALLOWED = {
    "two holders out, one of them without leave": twice(None).miss(3, "unavailable"),
    "two holders lost, one of them without leave": twice(None).lose(3).miss(20),
    "a single copy that goes with an allowed loss": twice("status", on="a", namespace="single")
    .drop(3, "lost", "store-a", None)
    .miss(4),
    "an eviction during an allowed loss": twice("status").evict(2.5).miss(3),
    "a replica that goes with an allowed loss": away("wipe", 5).drop(5.1, "lost", "store-a"),
    "what a drained node is given afterwards is lost": away("wipe", 5, "drain")
    .fault("wipe", 10, 12, "store-a", by="gate")
    .drop(12.1, "lost", "store-a"),
    "a paused node is given up": away("pause", 18).drop(14.5, "lost", "store-a"),
    "a stopped node is given up after two minutes": away("stop", 130).drop(122, "lost", "store-a"),
    "a stopped node is given up with another": away("stop", 18)
    .fault("pause", 1, 18, "store-b", by="gate")
    .drop(14.5, "lost", "store-a"),
    "an eviction before a roll": Story().evict(1).roll(2, 60),
    "an eviction after a roll": Story().roll(2, 60).evict(61),
    "a Remove during a roll": emptied("remove", True).roll(0.5, 60),
    "pieces on two nodes that have yet to become a rack": Story("a1 a2").label(-9).label(1, a1="x", a2="x"),
    "pieces that were placed before a label changed": Story().label(-9).label(-1, a="x", b="x"),
    "more than the last holder's link carries, before a repair": large("a b", "usual")
    .fault("pause", 1, 30, "store-b")
    .slow(80, "store-a")
    .crowd(10, 8)
    .drop(60, "evicted", "store-a", "store-c", None),
    "more than two slow pieces' links carry": large("a b c d e", "usual", pieces=4)
    .slow(80, "store-a", "store-b")
    .crowd(10, 75),
    "a crowd on a link that is capped as it begins": large().slow(80, "store-a", since=10.1).crowd(10, 8),
    "a long stall of the reader's machine": Story().fault("stall", 1, 3, "client-a").miss(2, "timeout"),
    "a failover without etcd, after a brief stall": Story()
    .fault("kill", 1, 9, "etcd-a", "etcd-b")
    .fault("stall", 2, 2.3, "meta-c")
    .miss(3, "timeout"),
    "a piece lost since the pool was whole": bereft()
    .whole(0.5)
    .fault("cut", 10, 15, "store-b")
    .miss(12, "unavailable"),
    "two pieces lost before the pool was whole": bereft()
    .fault("kill", 4, 5, "store-b")
    .drop(6, "lost", "store-b", None)
    .whole(8)
    .miss(20),
    "two servers stranded and the third down": Story()
    .strand(METAS[:2], "client-a")
    .fault("power", 2, 4, "meta-c")
    .miss(3, "unavailable"),
    "two pieces away": in_pieces().fault("pause", 1, 5, "store-a", "store-e").miss(3, "unavailable").hit(20),
    "a piece lost and another away": in_pieces()
    .fault("kill", 1, 2, "store-a")
    .drop(3, "lost", "store-a")
    .fault("cut", 10, 15, "store-b")
    .miss(12, "unavailable"),
    "a moved piece and another away": in_pieces()
    .drop(1, "drained", "store-a")
    .fault("cut", 10, 15, "store-b", "store-f")
    .miss(12, "unavailable"),
    "two racks away": in_racks().fault("cut", 1, 5, "store-a1", "store-b1").miss(3, "unavailable"),
    "both holders split off": Story().fault("split", 1, 9, "store-a", "store-b").miss(3, "unavailable"),
    "more than the only holder's link carries": large().slow(80, "store-a").crowd(10, 8),
    "more than it carries behind earlier reads": large().slow(80, "store-a").crowd(9, 10),
    "more than the reader's link carries": large("a b", "usual").slow(80, "client-a").crowd(10, 8),
    "more than the last holder's link carries": large("a b", "usual")
    .fault("pause", 1, 30, "store-b")
    .slow(80, "store-a")
    .crowd(10, 8),
    "more than both holders' links carry": large("a b", "usual").slow(80, "store-a", "store-b").crowd(10, 17),
    "a new replica that is lost in a stop": Story()
    .fault("stop", 0.05, 2, "store-a")
    .drop(2.5, "lost", "store-a"),
    "damage that a node finds before the pool trusts it again": torn().drop(3, "damaged", "store-a"),
    "an older object, until the younger is reported": outdated()
    .hit(32, 1)
    .drop(33, "superseded", None)
    .hit(34, 2),
    "overlapping puts with an eviction between": Story().evict(1).put(2, 2).evict(2.5).put(2, 3, took=1),
    "a hit": Story().hit(1),
    "a miss that overlaps the put": Story().miss(0.05),
    "an eviction, and a new winner": Story().evict(1).miss(2).put(3, 2).hit(4, 2),
    "an unknown put that is seen": Story().evict(1).put(2, 2, "unknown").hit(3, 2),
    "an eviction after the lease": Story().call("lookup", 1, True).evict(3.1).miss(3.2),
    "a remove under a lease": Story().call("lookup", 1, True).call("remove", 1.5, True).miss(2),
    "a late remove": Story().call("remove", 1, False).hit(9).drop(10, "removed", None).miss(11),
    "a late piece of a younger object displaces an older": given_up_twice()
    .drop(60, "superseded", None, write=1)
    .miss(61),
    "a younger object returns long after the older": given_up_twice()
    .drop(60, "superseded", None, write=1)
    .hit(61, 2),
    "an unknown put that overlaps a remove": Story()
    .evict(1)
    .put(2, 2, "unknown")
    .call("remove", 2.05, True)
    .hit(3, 2),
    "both holders away": Story().fault("pause", 1, 5, "store-a", "store-b").miss(3, "unavailable").hit(20),
    "the last holder away": Story()
    .fault("kill", 1, 2, "store-a")
    .drop(3, "lost", "store-a")
    .fault("cut", 10, 15, "store-b")
    .miss(12, "unavailable"),
    "both holders killed": Story().fault("kill", 1, 2, "store-a", "store-b").lose(3).miss(30).put(31, 2),
    "both away beyond the grace": Story().fault("cut", 1, 20, "store-a", "store-b").lose(15).miss(30),
    "everything killed": Story().fault("kill", 1, 2, *METAS, "store-a", "store-b").miss(60),
    "an index being rebuilt": Story().fault("kill", 1, 2, *METAS).miss(3).hit(30),
    "a failover without etcd": Story().fault("kill", 1, 9, "meta-a", "etcd-a", "etcd-b").miss(3, "timeout"),
    "a client that is cut off": Story().fault("cut", 1, 9, "client-a").miss(3, "unavailable"),
    "a hurried read": Story().miss(1, "timeout", timeout=0.01),
    "a paused caller": Story().fault("pause", 2, 20, "client-a").stall(2, 20).hit(1, took=19.1),
}

FORBIDDEN = {
    "a miss during losses that were both allowed": ("gate", twice("status").miss(3)),
    "a miss after losses that were both allowed": ("gate", twice("gate").lose(3).miss(20)),
    "an allowed loss of an object that nobody reads": ("gate", twice("gate").lose(3)),
    "a timeout during one allowed loss": ("gate", away("wipe", 9).miss(2, "timeout")),
    "a miss while clients are cut from one node and another may restart": (
        "gate",
        away("split", 9).fault("stop", 2, 5, "store-b", by="gate").miss(3, "unavailable"),
    ),
    "an eviction under lease during allowed losses": (
        "lease",
        twice("gate").call("lookup", 3, True).evict(3.5).miss(4),
    ),
    "a drained node loses a replica": ("drained", away("wipe", 5, "drain").drop(5.1, "lost", "store-a")),
    "a restarting node is given up": ("waited", away("stop", 18).drop(14.5, "lost", "store-a")),
    "a restarting node is given up before another fault": (
        "waited",
        away("stop", 18).fault("wipe", 16, 17, "store-b", by="gate").drop(14.5, "lost", "store-a"),
    ),
    "a roll evicts": ("rolled", Story().roll(2, 60).evict(30)),
    "copies on two nodes that were given one label": ("stored", Story().label(-20).label(-9, a="x", b="x")),
    "a crowd at a slow node, after a rebuild and a repair": (
        "saved",
        large("a b", "usual")
        .fault("kill", 1, 60, "store-b")
        .fault("kill", 1, 2, *METAS)
        .hit(30)
        .slow(80, "store-a", since=35, until=60)
        .crowd(40, 20, miss_at=40)
        .drop(70, "evicted", "store-a", "store-c", None),
    ),
    "a crowd at a slow node, after a repair": (
        "saved",
        large("a b", "usual")
        .fault("kill", 0.5, 1, "store-b")
        .drop(2, "lost", "store-b")
        .slow(80, "store-a")
        .crowd(10, 20)
        .drop(60, "evicted", "store-a", "store-c", None),
    ),
    "a crowd that was served too fast to have used the link": (
        "saved",
        large().slow(80, "store-a").crowd(10, 20, took=0.1),
    ),
    "a crowd on a link that is freed at once": (
        "saved",
        large().slow(80, "store-a", until=10.1).crowd(10, 20),
    ),
    "a lone read on a link that is capped at the last moment": (
        "saved",
        large().slow(80, "store-a", since=14.99).crowd(10, 0),
    ),
    "a crowd that was served before the cap": (
        "saved",
        large().slow(80, "store-a", since=9.9).hit(9.5, took=1).crowd(9.6, 20, took=0.1),
    ),
    "a crowd that comes just before the deadline": ("saved", large().slow(80, "store-a").crowd(14.9, 20)),
    "no more than two slow pieces' links carry, with the other three read in full": (
        "saved",
        large("a b c d e", "usual", pieces=4).slow(80, "store-a", "store-b").crowd(10, 55),
    ),
    "a chunk that did not need the crowded link": ("saved", with_a_bystander()),
    "a brief stall of the reader's machine": (
        "saved",
        Story().fault("stall", 1, 1.3, "client-a").miss(3, "timeout"),
    ),
    "one piece away, and a brief stall of another": (
        "saved",
        in_pieces().fault("kill", 1, 5, "store-a").fault("stall", 1, 1.3, "store-b").miss(3),
    ),
    "stored in pieces, though whole copies were asked for": ("stored", Story("a b c", 2, "brief")),
    "one piece away, after the repair of another": (
        "saved",
        bereft().whole(8).fault("cut", 10, 15, "store-b").miss(12),
    ),
    "two servers stranded": ("saved", Story().strand(METAS[:2], "client-a").miss(3, "unavailable")),
    "one server stranded and another down": (
        "saved",
        Story().strand(METAS[:1], "client-a").fault("power", 2, 4, "meta-c").miss(3, "unavailable"),
    ),
    "two servers stranded from somebody else, and the third down": (
        "saved",
        Story().strand(METAS[:2], "client-b").fault("power", 2, 4, "meta-c").miss(3, "unavailable"),
    ),
    "one piece away": ("saved", in_pieces().fault("kill", 1, 5, "store-e").miss(3, "unavailable")),
    "one piece's loss takes the rest": (
        "saved",
        in_pieces()
        .fault("kill", 1, 2, "store-a")
        .drop(3, "lost", "store-a", None)
        .drop(4, "evicted", "store-b", "store-c")
        .miss(9),
    ),
    "one piece away, and a node that had none": (
        "saved",
        in_pieces().fault("pause", 1, 5, "store-a", "store-f").miss(3),
    ),
    "one piece away, after another was evicted": (
        "saved",
        in_pieces().drop(1, "evicted", "store-a").fault("cut", 2, 5, "store-b").miss(4),
    ),
    "one piece away, and a node that had none, of a key that was evicted once": (
        "saved",
        in_pieces().evict(1).put(2, 2).fault("pause", 3, 5, "store-a", "store-f").miss(4),
    ),
    "one piece away, and a node that had none, of a key whose Put once said unknown": (
        "saved",
        in_pieces()
        .evict(1)
        .put(1.5, 2, "unknown")
        .put(2, 3)
        .fault("pause", 3, 5, "store-a", "store-f")
        .miss(4),
    ),
    "one piece's loss takes the rest, of a key that was evicted once": (
        "saved",
        in_pieces()
        .evict(1)
        .put(2, 2)
        .fault("kill", 3, 4, "store-c")
        .drop(5, "lost", "store-c", None)
        .miss(9),
    ),
    "one rack away": ("saved", in_racks().fault("cut", 1, 5, "store-a1", "store-a2").miss(3)),
    "stored without its parity": ("stored", Story("a b c d", pieces=4)),
    "stored with two pieces in one rack": ("stored", Story("a1 a2 b1 c1 d1", pieces=4)),
    "stored with both copies in one rack": ("stored", Story("a1 a2", namespace="double")),
    "one holder split off": ("saved", Story().fault("split", 1, 9, "store-a").miss(3, "unavailable")),
    "a node given up for being split off": (
        "replicas",
        Story().fault("split", 1, 20, "store-a").drop(15, "lost", "store-a"),
    ),
    "no more than the only holder's link carries": ("saved", large().slow(80, "store-a").crowd(10, 7)),
    "a crowd that the link has had time for": ("saved", large().slow(80, "store-a").crowd(7, 11)),
    "a crowd on a link that is capped no longer": (
        "saved",
        large().slow(80, "store-a", until=9).crowd(10, 20),
    ),
    "a crowd at a slow node that does not hold it": ("saved", large().slow(80, "store-b").crowd(10, 20)),
    "a crowd at a slow node, with another holder well": (
        "saved",
        large("a b", "usual").slow(80, "store-a").crowd(10, 20),
    ),
    "a crowd at a slow node, whose piece the parity can stand in for": (
        "saved",
        large("a b c d e", "usual", pieces=4).slow(80, "store-a").crowd(10, 99),
    ),
    "no more than both holders' links carry": (
        "saved",
        large("a b", "usual").slow(80, "store-a", "store-b").crowd(10, 15),
    ),
    "another reader's slow link": ("saved", large().slow(80, "client-b").crowd(10, 20)),
    "a false miss on a crowded link": ("saved", large().slow(80, "store-a").crowd(10, 20).miss(10, took=5)),
    "an old replica that is lost in a stop": (
        "kept",
        Story().fault("stop", 40, 41, "store-a").drop(42, "lost", "store-a"),
    ),
    "damage that is found after the pool was said to be sound": (
        "replicas",
        torn().drop(5, "damaged", "store-a"),
    ),
    "a miss behind one dead node, after the other was said to be sound": (
        "saved",
        torn().fault("kill", 20, 30, "store-b").miss(21, "corrupt"),
    ),
    "an older object that stays": ("winners", outdated().hit(32, 1).hit(50, 1)),
    "an older object after the younger was reported": (
        "winners",
        outdated().hit(32, 2).drop(33, "superseded", None).hit(34, 1),
    ),
    "an older object although no node was away": (
        "winners",
        Story().evict(1).put(2, 2).fault("kill", 30, 31, *METAS).hit(32, 1).drop(33, "superseded", None),
    ),
    "bytes of nobody": ("bytes", Story().hit(1, "wrong")),
    "bytes of another key": ("bytes", Story().hit(1, 77)),
    "bytes from the future": ("bytes", Story().evict(1).hit(2, 2).put(3, 2)),
    "refused and seen": ("losers", Story().evict(1).put(2, 2, "refused").hit(3, 2)),
    "exists and seen": ("losers", Story().put(1, 2, "exists").evict(2).hit(3, 2)),
    "two stored at once": ("winners", Story().put(0.05, 2)),
    "overlapping puts, and the eviction of an earlier object": (
        "winners",
        Story().evict(2.05).put(2, 2).put(2, 3, took=1),
    ),
    "three overlapping puts and one eviction": (
        "winners",
        Story().evict(1).put(2, 2).evict(2.5).put(2, 3, took=1).put(2, 4, took=2),
    ),
    "overlapping puts that were told of one object": (
        "winners",
        Story().evict(1).put(2, 2).evict(2.5).put(2, 3, took=1, logged=False),
    ),
    "an unknown put that replaces": ("winners", Story().put(1, 2, "unknown").hit(2, 2)),
    "three winners and one eviction": ("winners", Story().evict(1).put(2, 2).put(3, 3)),
    "a winner while the holders pause": (
        "winners",
        Story().fault("pause", 1, 5, "store-a", "store-b").put(3, 2),
    ),
    "a plain loss": ("saved", Story().miss(1)),
    "an eviction that a hit refutes": ("saved", Story().evict(1).hit(2).miss(3)),
    "an eviction too late": ("saved", Story().miss(1).evict(2)),
    "one replica evicted": ("saved", Story().drop(1, "evicted", "store-a").miss(2)),
    "one node killed": ("saved", Story().fault("kill", 1, 5, "store-a").miss(3, "unavailable")),
    "one node's loss takes both": (
        "saved",
        Story().fault("kill", 1, 2, "store-a").drop(3, "lost", "store-a", None).miss(9),
    ),
    "two metadata servers killed": ("saved", Story().fault("kill", 1, 9, *METAS[:2]).miss(3, "timeout")),
    "etcd down": ("saved", Story().fault("kill", 1, 9, "etcd-a", "etcd-b").miss(3, "unavailable")),
    "an outage that is over": ("saved", Story().fault("pause", 1, 2, "store-a", "store-b").miss(9)),
    "a rebuild that forgets": ("saved", Story().fault("kill", 1, 2, *METAS).miss(30)),
    "a false miss to a cut-off client": ("saved", Story().fault("cut", 1, 9, "client-a").miss(3)),
    "a false miss to a hurried read": ("saved", Story().miss(1, timeout=0.01)),
    "another client's outage": ("saved", Story().fault("cut", 1, 9, "client-b").miss(3, "timeout")),
    "corrupt with sound disks": (
        "saved",
        Story().fault("pause", 1, 5, "store-a", "store-b").miss(3, "corrupt"),
    ),
    "a removal that nobody asked for": ("saved", Story().drop(1, "removed", None).miss(2)),
    "a remove that strikes twice": (
        "saved",
        emptied("remove", True).put(2, 2).drop(3, "removed", None).miss(4),
    ),
    "a late remove that takes a later put": (
        "saved",
        emptied("remove", False).put(2, 2).drop(3, "removed", None).miss(4),
    ),
    "a late clear that takes a later put": (
        "saved",
        emptied("clear", False).put(2, 2).drop(3, "cleared", None).miss(4),
    ),
    "a late remove that makes room for a second winner": (
        "winners",
        Story().call("remove", 1, False).put(2, 2).drop(3, "removed", None).put(4, 3),
    ),
    "lost with no fault": ("replicas", Story().lose(1).miss(2)),
    "lost within the grace": ("replicas", Story().fault("cut", 1, 5, "store-a", "store-b").lose(4)),
    "an eviction under a lease": ("lease", Story().call("lookup", 1, True).evict(2).miss(2.5)),
    "back from a remove": ("removed", Story().call("remove", 1, True).hit(2)),
    "back with a node that heard the remove": (
        "removed",
        Story().call("remove", 1, True).fault("kill", 2, 20, "store-a").hit(30),
    ),
    "back from an absent node that had been given up": (
        "removed",
        missed().drop(14.5, "lost", "store-a").hit(30),
    ),
    "back from an absent node that restarted": ("removed", missed().fault("kill", 20, 21, "store-a").hit(30)),
    "back from an absent node, by a rebuild": ("removed", missed().fault("kill", 20, 21, *METAS).hit(30)),
    "back from an old disk, by a rebuild": (
        "removed",
        Story().call("remove", 1, True).fault("rewind", 2, 3, "store-a").fault("kill", 4, 5, *METAS).hit(9),
    ),
    "back from an absent node, by a rebuild, with etcd down": (
        "removed",
        missed().fault("kill", 14, 16, "etcd-a", "etcd-b").fault("kill", 20, 21, *METAS).hit(30),
    ),
    "back from a node that the leader could not hear": (
        "removed",
        Story().fault("cut", 1, 3, "meta-a").call("remove", 3, True).fault("kill", 20, 21, *METAS).hit(30),
    ),
    "back from an old disk, by a rebuild, with etcd down": (
        "removed",
        Story()
        .call("remove", 1, True)
        .fault("kill", 0.9, 1.5, "etcd-a", "etcd-b")
        .fault("rewind", 2, 3, "store-a")
        .fault("kill", 4, 5, *METAS)
        .hit(9),
    ),
    "back from an old disk": (
        "removed",
        Story().call("remove", 1, True).fault("rewind", 2, 3, "store-a").hit(9),
    ),
    "the latest object is superseded after a lookup": (
        "saved",
        Story()
        .evict(1)
        .put(2, 2)
        .fault("pause", 3, 4, "store-c")
        .call("lookup", 15, True)
        .drop(20, "superseded", None)
        .miss(21),
    ),
    "superseded after an unknown put that cannot have landed": (
        "saved",
        Story()
        .evict(1)
        .put(2, 2)
        .put(5, 3, "unknown")
        .fault("pause", 6, 7, "store-c")
        .drop(20, "superseded", None, write=2)
        .miss(21),
    ),
    "superseded with no later put": (
        "saved",
        Story().fault("pause", 1, 2, "store-a").drop(20, "superseded", None).miss(21),
    ),
    "back from a rebuild": ("removed", Story().call("remove", 1, True).fault("kill", 2, 3, *METAS).hit(9)),
    "back although the server had failed long before": (
        "removed",
        Story().fault("kill", 1, 6, "meta-a").call("remove", 5, True).fault("kill", 20, 21, *METAS).hit(30),
    ),
    "back because everything failed as it was confirmed": (
        "removed",
        Story().call("remove", 1, True).fault("kill", 1.1, 3, *METAS, "store-a").hit(9),
    ),
    "back from a node that was not yet absent": (
        "removed",
        missed(since=14.5, kind="kill").fault("kill", 20, 21, *METAS).hit(30),
    ),
    "back although the index knew of the absent replica": ("removed", missed(since=10).hit(30)),
    "back although the node that restarted had heard": (
        "removed",
        missed(since=10).fault("kill", 20, 21, "store-b").hit(30),
    ),
    "back from a node that was present but had missed an eviction": (
        "removed",
        Story().evict(1).call("remove", 2, True).fault("kill", 20, 21, *METAS).hit(30),
    ),
    "back although the disk was rolled back before": (
        "removed",
        Story().fault("rewind", 1, 2, "store-a").call("remove", 9, True).hit(10),
    ),
    "an unknown put that lands after a remove": (
        "removed",
        Story().evict(1).put(2, 2, "unknown").call("remove", 3, True).hit(4, 2),
    ),
    "back from a clear": ("cleared", Story().fault("cut", 0.5, 3, "store-a").call("clear", 1, True).hit(9)),
    "exists after a clear": ("cleared", Story().call("clear", 1, True).put(2, 2, "exists")),
    "a late end": ("deadline", Story().hit(1, took=7)),
    "a buffer written late": ("buffers", Story().hit(1, touched=True)),
}


@pytest.mark.parametrize("name", ALLOWED)
def test_allowed(name):
    assert ALLOWED[name].broken() == set()


@pytest.mark.parametrize("name", FORBIDDEN)
def test_forbidden(name):
    promise, story = FORBIDDEN[name]
    assert story.broken() == {promise}


def test_exists_needs_another_put():
    story = Story().put(1, 2, "exists")
    del story.history.calls[0]
    assert story.broken() == {"exists"}


@pytest.mark.parametrize("kind", ["lag", "fill"])
def test_an_ailing_drive_explains_no_eviction_even_of_what_nobody_reads(kind: str) -> None:
    assert Story().fault(kind, 1, 9, "store-a").evict(2).broken(full=False) == {"saved"}


@pytest.mark.parametrize(
    ("faults", "took", "broken"),
    [
        ({"lag": "a1"}, 4.99, {"refused"}),
        ({"lag": "a1 a2"}, 4.99, {"refused"}),
        ({"lag": "a1 driveless"}, 4.99, {"refused"}),
        ({"lag": "a1", "kill": "a2"}, 0.1, {"refused"}),
        ({"fill": "a1 b1"}, 0.1, {"refused"}),
        ({"fill": "a1", "kill": "b1"}, 4.99, {"refused"}),
        ({"lag": "a1 b1"}, 0.1, set()),
        ({"lag": "a1", "kill": "b1"}, 0.1, set()),
    ],
)
def test_drives_explain_a_refusal_only_if_two_racks_lag_or_are_out(
    faults: dict[str, str], took: float, broken: set[str]
) -> None:
    story = Story().put(2, 2, "refused", took=took)
    story.history.nodes_with_ssd = {"store-a1", "store-a2", "store-b1"}
    for kind, nodes in faults.items():
        story.fault(kind, 1, 9, *(f"store-{node}" for node in nodes.split()))
    assert story.broken(full=False) == broken


@pytest.mark.parametrize(
    ("nodes", "of", "left_at", "dropped_at", "broken"),
    [
        ("a b c", "1", 0.03, 0.05, set()),
        ("a b", "1", 0.03, 0.05, {"stored"}),
        ("a1 a2 b", "1", 0.03, 0.05, {"stored"}),
        ("a b c", "2", 0.03, 0.05, {"stored"}),
        ("a b c", "1", 0.03, 0.2, {"stored"}),
        ("a b c", "1", 0.06, 0.05, {"stored"}),
    ],
)
def test_a_run_that_is_removed_before_it_is_confirmed_has_its_replicas_logged_under_its_last_key(
    nodes: str, of: str, left_at: float, dropped_at: float, broken: set[str]
) -> None:
    story, last = Story().call("remove", 0.02, True).drop(left_at, "removed", None), digest("usual", "last")
    story.history.stores = [Store(0.09, key, "1", 2, frozenset({""})) for key in (digest("usual", "k"), last)]
    story.history.drops += [Drop(dropped_at, last, f"store-{node}", "removed", of) for node in nodes.split()]
    assert story.broken() == broken


def test_a_pool_with_room_may_not_evict():
    assert Story().evict(1).miss(2).broken(full=False) == {"saved"}


@pytest.mark.parametrize(
    ("kind", "tier", "broken"),
    [
        ("kill", "memory", set()),
        ("kill", "ssd", {"replicas"}),
        ("wipe", "ssd", set()),
        ("rewind", "ssd", set()),
    ],
)
def test_a_restart_alone_loses_nothing_from_ssd(kind, tier, broken):
    assert Story().fault(kind, 1, 2, "store-a").drop(3, "lost", "store-a", tier=tier).broken() == broken


@pytest.mark.parametrize(
    ("rot", "reason", "broken"),
    [(1, "damaged", set()), (-30, "damaged", {"replicas"}), (1, "lost", {"replicas"})],
)
def test_rot_explains_only_damage_to_what_was_there(rot, reason, broken):
    assert Story().fault("rot", rot, rot + 1, "store-a").drop(50, reason, "store-a").broken() == broken


@pytest.mark.parametrize(
    ("targets", "broken"),
    [
        (["store-a"], {"refused"}),
        (["store-a1", "store-a2"], {"refused"}),
        (["meta-a", "meta-b"], {"refused"}),
        (["store-a", "store-b"], set()),
        (["client-a"], set()),
        (METAS, set()),
    ],
)
def test_a_pool_with_room_may_refuse_a_put_only_in_an_outage(targets, broken):
    story = Story().fault("kill", 1, 9, *targets).put(2, 2, "refused")
    assert (story.broken(full=False), story.broken(full=True)) == (broken, set())


@pytest.mark.parametrize(
    ("third_cut", "logged_at", "broken"),
    [
        ((5.5, 11), [8.5], set()),
        ((5.5, 11), [], {"refused"}),
        ((5.5, 11), [0, 40], {"refused"}),
        ((1, 11), [8.5], {"refused"}),
        ((5.5, 8), [8.5], {"refused"}),
        ((8.9, 14), [11.9], {"refused"}),
        ((10, 14), [13], {"refused"}),
    ],
)
def test_cuts_explain_a_rebuild_only_if_the_last_server_led_alone_and_stayed_silent(
    third_cut, logged_at, broken
):
    story = Story().fault("cut", 1, 5, *METAS[:2]).fault("cut", *third_cut, METAS[2])
    story.history.rebuilds_at = logged_at
    assert story.put(20, 2, "refused").broken(full=False) == broken


def held() -> Story:
    """etcd is restored at 10, and what is older is released at 60."""
    return Story().fault("kill", 9, 10, *METAS).fault("hold", 10, 60)


@pytest.mark.parametrize(
    ("story", "broken"),
    [
        (held().miss(40).hit(61), set()),
        (held().miss(61), {"saved"}),
        (held().drop(40, "replaced", None).miss(61), {"saved"}),
        (held().drop(40, "replaced", None).put(40, 2, "unknown").miss(61), set()),
        (held().miss(24, "unavailable"), set()),
        (held().miss(26, "unavailable"), {"saved"}),
        (held().miss(40, "timeout"), {"saved"}),
        (held().drop(40, "replaced", None).put(40, 2), set()),
        (held().drop(40, "replaced", None).put(40, 2).miss(41), {"saved"}),
        (held().drop(40, "replaced", None).put(40, 2).hit(61, 1), {"winners"}),
        (held().drop(61, "replaced", None).put(61, 2), {"winners"}),
        (held().call("remove", 5, True).hit(40), {"removed"}),
        (held().call("clear", 5, True).hit(61), {"cleared"}),
    ],
)
def test_a_hold_excuses_only_misses_of_older_objects_while_it_lasts(story: Story, broken: set[str]) -> None:
    assert story.broken() == broken


def test_lost_packets_excuse_nothing() -> None:
    assert Story().fault("loss", 1, 9).miss(2, "timeout").broken() == {"saved"}


@pytest.mark.parametrize("kind", ["probe", "keep"])
def test_a_hint_must_tell_the_truth_and_takes_no_lease(kind: str) -> None:
    assert Story().call(kind, 1, True).evict(1.5).miss(2).broken() == set()
    assert Story().call(kind, 1, None, stopped_by="miss").broken() == {"saved"}
    assert emptied("remove", confirmed=True).call(kind, 2, True).broken() == {"removed"}
    declined = Story().call(kind, 1, None, stopped_by="overloaded")
    assert declined.broken() == ({"saved"} if kind == "probe" else set())


def test_a_pool_with_room_may_evict_only_while_an_ssd_is_behind():
    def broken(time: float) -> set[str]:
        story = Story().evict(time).miss(40)
        story.history.ssds_behind_at.append(5)
        return story.broken(full=False)

    assert (broken(4), broken(6), broken(30)) == ({"saved"}, set(), {"saved"})


def test_a_put_may_run_out_of_time_only_under_several_faults_that_can_hold_it_up():
    def refused(took: float, kind: str | None = None, target: str = "", rival: bool = False) -> set[str]:
        story = Story().fault("split", 1, 9, "store-c").put(2, 2, "refused", took=took)
        if kind:
            story.fault(kind, 3, 4, target)
        if rival:
            story.process = Process(target)
            story.put(2.5, 3, "unknown")
        return story.broken(full=False)

    assert refused(4.99, "pause", "client-b", rival=True) == refused(4.99, "kill", "meta-a") == set()
    assert refused(4.99) == refused(2, "pause", "client-b", rival=True) == {"refused"}
    for unrelated in (("pause", "client-b"), ("pause", "etcd-a"), ("rot", "store-d")):
        assert refused(4.99, *unrelated) == {"refused"}


def test_a_put_may_not_be_refused_because_the_only_holder_of_its_key_is_out():
    def refused(node: str) -> set[str]:
        return (
            Story("a", namespace="single").fault("pause", 1, 9, node).put(2, 2, "refused").broken(full=False)
        )

    assert refused("store-a") == refused("store-b") == {"refused"}


def test_a_call_that_never_ends_is_late_unless_its_process_died():
    story = Story().hit(1)
    story.history.calls[-1].end, story.history.calls[-1].results = math.inf, None
    story.process.last_alive = 3
    assert story.broken() == set()
    story.process.last_alive = 9
    assert story.broken() == {"deadline"}


def test_a_pool_that_does_not_mend_fails():
    story = Story()
    story.history.audits.append({"audit": "no reserved space", "seconds": 10, "trouble": ["store-a"]})
    assert story.broken() == {"liveness"}


def test_an_empty_folder_proves_nothing(tmp_path):
    assert not checker.report(tmp_path, skew=0, full=True)[0]


def test_a_payload_names_its_write_and_shows_any_change():
    key = next(key for key in map(str, range(99)) if size_of(key) > 1000)
    data = payload("usual", key, 7)
    assert (writer_of("usual", key, data), writer_of("brief", key, data)) == (7, "wrong")
    assert writer_of("usual", key, data[:-1]) == "wrong"
    data[500:] = payload("usual", key, 8)[500:]
    assert writer_of("usual", key, data) == "wrong"


def test_under_a_quota_only_a_pool_that_lacks_nodes_may_fill():
    def filled(with_all_up: list[float]) -> bool:
        history = History(fills=[*with_all_up, 0.97], fills_with_all_up=with_all_up)
        return any("filled" in text for _, text in checker.gaps(history, Counter(), full=True, quota=True))

    assert (filled([0.6]), filled([0.6, 0.96]), filled([])) == (False, True, True)


def test_under_a_quota_some_evictions_must_come_while_the_pool_has_room():
    def shown(time: float) -> bool:
        story = Story().whole(1).whole(2).whole(30)
        for write in range(1, 11):
            story.evict(time, write)
        return not any("room" in text for _, text in checker.gaps(story.history, Counter(), True, quota=True))

    assert (shown(1.5), shown(0.5), shown(15), shown(31)) == (True, False, False, False)


def operated() -> Story:
    """Two racks are restarted slowly, and two are destroyed while the operator reads."""
    story = Story().roll(1, 40)
    story.process.client = OPERATOR
    story.history.acts.append(Act("roll", 0, 60))
    story.history.refusals.append(5)
    story.fault("stop", 1, 18, "store-a1", "store-a2", by="gate")
    story.fault("stop", 20, 37, "store-b1", "store-b2", by="gate")
    for begin, source in ((41, "gate"), (51, "status")):
        story.fault("wipe", begin, begin + 5, "store-c1", "store-c2", by=source)
        for _ in range(10):
            story.hit(begin + 1)
    return story


@pytest.mark.parametrize(
    ("complaint", "spoil"),
    [
        (None, lambda history: None),
        ("in the act roll", lambda history: history.acts.clear()),
        ("in the act roll", lambda history: history.calls.clear()),
        ("on the word of status", lambda history: history.calls.pop()),
        ("on the word of gate", lambda history: history.faults[2].targets.pop()),
        ("never said no", lambda history: history.refusals.clear()),
        ("was not allowed", lambda history: history.faults.append(Fault("kill", ["store-d1"], 70, 71))),
        ("restarted slowly", lambda history: history.faults.pop(0)),
        ("restarted slowly", lambda history: setattr(history, "rolls", [Roll(0.9, 1, 40)])),
    ],
)
def test_an_operator_must_have_tried_the_gate(complaint, spoil):
    spoil(history := operated().history)
    gaps = [text for _, text in gate.gaps(history, ["roll"], checker.FULL)]
    assert any(complaint in text for text in gaps) if complaint else not gaps


@pytest.mark.parametrize(("back_at", "broken"), [(None, {"saved"}), (9, {"saved"}), (11, set())])
def test_a_lagging_drive_excuses_a_read_only_if_its_node_started_meanwhile(
    back_at: float | None, broken: set[str]
) -> None:
    story = Story().fault("lag", 10, 60, "store-a").fault("cut", 45, 55, "store-b")
    if back_at:
        story.fault("kill", back_at - 1, back_at, "store-a")
    assert story.miss(50, "unavailable").broken() == broken


@pytest.mark.parametrize(
    "change", ["", "no rebuild", "kept memory", "long before", "repaired", "both up", "both emptied"]
)
def test_a_loss_that_a_rebuild_hid_explains_no_refusal_while_the_other_holder_is_away(change: str) -> None:
    emptied_at = 2 if change == "long before" else 20
    story = Story().fault(
        "stop" if change == "kept memory" else "kill", emptied_at - 1, emptied_at, "store-a"
    )
    story.fault("kill", 20, 21, *METAS, *["store-b"] * (change == "both emptied"))
    story.history.rebuilds_at += [21.5] * (change != "no rebuild")
    story.fault("stop", 45, 50 if change == "both up" else 80, "store-b")
    if change == "repaired":
        story.whole(40)
    assert story.put(70, 2, "refused").broken(full=False) == {"refused"}


def hidden(story: Story, second_out: tuple[float, float] = (45, 80), kind: str = "stop") -> Story:
    """store-a comes back empty as all metadata servers die, so no log has its loss. store-b is out too."""
    story.fault("kill", 19, 20, "store-a").fault("kill", 20, 21, *METAS).fault(kind, *second_out, "store-b")
    story.history.rebuilds_at = [21.5]
    return story


def never_stored() -> Story:
    story = Story()
    story.history.calls.clear()
    story.history.stores.clear()
    return story.put(20, 1, "refused")


def starting_on_a_lagging_drive() -> Story:
    return in_pieces().fault("lag", 10, 60, "store-a").fault("kill", 19, 20, "store-a")


@pytest.mark.parametrize(
    ("story", "broken"),
    [
        (hidden(in_pieces()).put(70, 2, "refused"), {"refused"}),
        (hidden(Story("c d")).put(70, 2, "refused"), {"refused"}),
        (hidden(never_stored()).put(70, 2, "refused"), {"refused"}),
        (
            hidden(in_pieces().call("remove", 40, True).drop(40.05, "removed", None)).put(70, 2, "refused"),
            {"refused"},
        ),
        (hidden(in_pieces(), (600, 640)).put(630, 2, "refused"), {"refused"}),
        (hidden(in_pieces()).miss(70, "unavailable"), set()),
        (hidden(in_pieces()).miss(70), {"saved"}),
        (hidden(in_pieces()).miss(120), {"saved"}),
        (hidden(in_pieces(), (15, 80)).miss(70), set()),
        (hidden(in_pieces(), (15, 80)).miss(120), {"saved"}),
        (hidden(in_pieces(), (15, 80), "kill").miss(120), set()),
        (hidden(in_pieces(), (15, 80)).put(70, 2).hit(75, 2), set()),
        (hidden(in_pieces(), (45, 50), "kill").miss(120), {"saved"}),
        (hidden(in_pieces(), (45, 50), "kill").drop(51, "lost", "store-b").miss(120), set()),
        (starting_on_a_lagging_drive().fault("pause", 48, 52, "store-b").miss(50), {"saved"}),
        (in_pieces().fault("pause", 1, 5, "store-a", "store-b").miss(3), {"saved"}),
    ],
)
def test_a_node_that_is_only_away_explains_no_loss(story: Story, broken: set[str]) -> None:
    assert story.broken(full=False) == broken


def two_away() -> Story:
    return in_pieces().fault("stop", 1, 9, "store-a", "store-b")


@pytest.mark.parametrize(
    ("story", "broken"),
    [
        (two_away().replace(3).hit(20, 2), set()),
        (two_away().replace(3, "unknown").hit(20, 2), set()),
        (Story("a", namespace="single").fault("pause", 1, 9, "store-a").replace(3), set()),
        (bereft().fault("cut", 10, 15, "store-b").replace(12), set()),
        (hidden(in_pieces()).replace(70), set()),
        (starting_on_a_lagging_drive().fault("pause", 48, 52, "store-b").replace(50), set()),
        (in_pieces().replace(3), {"winners"}),
        (in_pieces().replace(3, "unknown").miss(20), {"saved"}),
        (two_away().replace(0.5), {"winners"}),
        (two_away().replace(20), {"winners"}),
        (in_pieces().fault("stop", 1, 9, "store-a").replace(3), {"winners"}),
        (in_pieces().fault("stop", 1, 9, "store-a", "store-f").replace(3), {"winners"}),
        (
            in_pieces().fault("pause", 1, 2, "store-a").fault("pause", 20, 29, "store-b").replace(23),
            {"winners"},
        ),
        (in_racks().fault("stop", 1, 9, "store-a1", "store-a2").replace(3), {"winners"}),
        (in_pieces().fault("split", 1, 9, "store-a", "store-b").replace(3), {"winners"}),
        (bereft().whole(8).fault("cut", 10, 15, "store-b").replace(12), {"winners"}),
        (two_away().drop(3, "replaced", None).miss(20), {"saved"}),
        (two_away().replace(3, "refused").miss(20), {"saved"}),
        (two_away().replace(3).miss(20), {"saved"}),
        (two_away().replace(3).hit(20, 1), {"winners"}),
        (two_away().replace(3).put(20, 3), {"winners"}),
        (two_away().replace(3).fault("cut", 20, 25, "store-c").miss(22, "unavailable"), {"saved"}),
        (
            two_away().replace(3).fault("cut", 20, 25, "store-c").drop(22.05, "replaced", None).put(22, 3),
            {"winners"},
        ),
        (in_pieces().fault("kill", 1, 2, *METAS).fault("stop", 50, 59, "store-a").replace(53), {"winners"}),
        (twice("gate").replace(3), {"gate"}),
    ],
)
def test_a_put_may_replace_an_object_only_while_too_many_of_its_holders_are_out(
    story: Story, broken: set[str]
) -> None:
    assert story.broken(full=False) == broken


@pytest.mark.parametrize("name", [name for name in FORBIDDEN if not name.startswith("a false miss")])
def test_what_is_forbidden_as_a_miss_is_also_forbidden_as_unavailable(name: str) -> None:
    promise, story = copy.deepcopy(FORBIDDEN[name])
    for call in story.history.calls:
        call.stopped_by = "unavailable" if call.stopped_by == "miss" else call.stopped_by
    assert promise in story.broken()
