"""Everything that a run did with one key, and that the servers said of it."""

import math
from collections import defaultdict
from dataclasses import dataclass, field

from history import Call, Drop, History, Store, digest, rack_of
from traffic import REPLICAS, stored_size_of


@dataclass
class Key:
    name: str
    size: int
    copies: int | None  # None is the pool's default.
    clears: list[Call]
    drops: list[Drop]
    stores: list[Store]
    later_drops: list[Drop]  # Of a run's replicas, after this key had left it. They are logged under others.
    puts: dict[int, tuple[Call, str]] = field(default_factory=dict)
    hits: list[tuple[Call, int | str | bool]] = field(default_factory=list)
    misses: list[tuple[Call, str | None]] = field(default_factory=list)
    removes: list[Call] = field(default_factory=list)

    def is_beyond_redundancy(self, failed: set[str]) -> bool:
        """N copies outlive any N - 1 nodes, and the default any one. Both outlive a rack, unless N is 1."""
        nodes = self.copies or 2
        return len(failed) >= nodes and len(set(map(rack_of, failed))) >= min(nodes, 2)

    def layouts(self, since: float, time: float) -> list[Store] | None:
        """Where each object that was put between those times was stored. None if the logs may lack one."""
        unknown = [call for call, result in self.puts.values() if result == "unknown"]
        if any(call.begin <= time and since <= call.end for call in unknown):
            return None
        return [store for store in self.stores if since <= store.time <= time] or None

    def cannot_outlive(self, failed: set[str], time: float, since: float = -math.inf) -> bool:
        """Whether the failure of these nodes can have left too little of it.

        They must be beyond its redundancy. So must those of the nodes that it was stored on which have
        either failed, or given their replica up for any reason, perhaps to one that has failed since.
        Objects that were put before `since` are known to be out of the question.
        """
        if not self.is_beyond_redundancy(failed):
            return False
        if (layouts := self.layouts(since, time)) is None:
            return True
        return any(
            self.is_beyond_redundancy(failed & store.nodes | self.left(store, time)) for store in layouts
        )

    def left(self, store: Store, time: float) -> set[str]:
        """The nodes that had given up a replica of that object by then."""
        return {d.node for d in self.drops if d.node and d.object == store.object and d.time <= time}

    def placed_on(self, store: Store, skew: float) -> set[str]:
        """The nodes that held that object when it was called stored, or had given it up by then."""
        time = store.time + skew
        later = {d.node for d in self.later_drops if d.object == store.object and d.time <= time}
        return {node for node in store.nodes | self.left(store, time) | later if node}


def _after_leaving(own: list[Drop], by_object: dict[str, list[Drop]]) -> list[Drop]:
    return [
        drop
        for end in own
        if not end.node
        for drop in by_object[end.object]
        if drop.node and drop.digest != end.digest and drop.time >= end.time
    ]


def keys_of(history: History) -> dict[tuple[str, str], Key]:
    """By namespace and name."""
    drops, stores, clears, keys = defaultdict(list), defaultdict(list), defaultdict(list), {}
    by_object = defaultdict(list)
    for drop in history.drops:
        by_object[drop.object].append(drop)
        drops[drop.digest].append(drop)
    for store in history.stores:
        stores[store.digest].append(store)
    for call in history.calls:
        if call.kind == "clear":
            clears[call.namespace].append(call)
        for i, name in enumerate(call.keys):
            if (call.namespace, name) not in keys:
                logged_as = digest(call.namespace, name)
                keys[call.namespace, name] = Key(
                    f"{call.namespace} {name} ({logged_as})",
                    stored_size_of(name),
                    REPLICAS[call.namespace],
                    clears[call.namespace],
                    drops[logged_as],
                    stores[logged_as],
                    _after_leaving(drops[logged_as], by_object),
                )
            _file(call, i, keys[call.namespace, name])
    return keys


def _file(call: Call, i: int, key: Key) -> None:
    """Adds to a key what the call says of it."""
    if call.kind == "publish":
        key.puts[call.writes[i]] = call, call.results[i] if call.results else "unknown"
    elif call.kind == "remove":
        key.removes.append(call)
    elif call.results and call.results[i] is not None:
        key.hits.append((call, call.results[i]))
    elif call.kind == "keep" and call.stopped_by == "overloaded":
        return  # The wish was declined.
    elif call.results and i == call.results.index(None):
        key.misses.append((call, call.stopped_by))
    elif call.results and call.past_gaps:
        key.misses.append((call, None))
