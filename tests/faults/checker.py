"""Holds the evidence in a folder (see history.py) against the promises of docs/promises.md.

It knows the pool only as its users do, from the documents.
"""

import argparse
import math
import statistics
import sys
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path

import history as histories
from history import Call, History
from keys import Key, KeyCheck, Violation
from outages import LOSES_MEMORY, NOTICED_S, Outages, stalled
from traffic import REPLICAS

LATE_S = 1  # How long after its deadline a call may be seen to end, by a Python thread on a busy machine.
SETTLED_S = 20  # A node has heard of a publish by then, since no fault on its links lasts that long.
AUDITS = {"a healthy pool", "no reserved space", "puts", "clears", "an empty pool"}
FULL = 0.95
SHOWN = 5


def check(history: History, *, skew: float = 0, full: bool = True) -> tuple[list[Violation], Counter]:
    """Returns what was violated, and counts of what was tried."""
    tally = Counter(f"faults: {fault.kind}" for fault in history.faults)
    outages = Outages(history)
    violations = [("crash", line) for line in history.crashes]
    for key in _keys(history, tally):
        violations += _kept(key, history, outages, tally, skew)
        violations += KeyCheck(key, outages, tally, skew=skew, full=full).violations()
    violations += _deadlines(history, tally)
    violations += _replicas(history, outages, tally, skew)
    violations += [("liveness", f"no {a['audit']}: {a['trouble']}") for a in history.audits if a["trouble"]]
    return violations, tally


def _keys(history: History, tally: Counter) -> list[Key]:
    drops, stores, clears, keys = defaultdict(list), defaultdict(list), defaultdict(list), {}
    for drop in history.drops:
        drops[drop.digest].append(drop)
    for store in history.stores:
        stores[store.digest].append(store)
    for call in history.calls:
        tally[f"calls: {call.kind}"] += 1
        if call.kind == "clear":
            clears[call.namespace].append(call)
        for i, name in enumerate(call.keys):
            if (call.namespace, name) not in keys:
                digest = histories.digest(call.namespace, name)
                keys[call.namespace, name] = Key(
                    f"{call.namespace} {name} ({digest})",
                    REPLICAS[call.namespace] or 2,  # Pieces, like two copies, are lost only with two nodes.
                    clears[call.namespace],
                    drops[digest],
                    stores[digest],
                )
            _file(call, i, keys[call.namespace, name], tally)
    return list(keys.values())


def _file(call: Call, i: int, key: Key, tally: Counter) -> None:
    """Adds to a key what the call says of it."""
    if call.kind == "publish":
        result = call.results[i] if call.results else "unknown"
        key.puts[call.writes[i]] = call, result
        tally[f"puts: {result}"] += 1
    elif call.kind == "remove":
        key.removes.append(call)
    elif call.results and call.results[i] is not None:
        key.hits.append((call, call.results[i]))
        tally["hits"] += 1
    elif call.results and i == call.results.index(None):
        key.misses.append((call, call.stopped_by))
    elif call.results and call.past_gaps:
        key.misses.append((call, None))


def _deadlines(history: History, tally: Counter) -> Iterator[Violation]:
    for call in history.calls:
        due = call.begin + call.timeout
        end = call.end if call.results else call.process.last_alive
        late = end - due - stalled(call.process, due, end) if end > due else 0
        tally["latest end, ms past its deadline"] = max(
            tally["latest end, ms past its deadline"], int(late * 1e3)
        )
        if late > LATE_S:
            yield "deadline", f"{call}, was {late:.3f} s late"
        if call.touched:
            yield "buffers", f"{call}, wrote to a buffer after it had ended"


def _replicas(history: History, outages: Outages, tally: Counter, skew: float) -> Iterator[Violation]:
    """The log is believed about a loss only if a fault can have caused it."""
    for drop in history.drops:
        if not drop.node:
            continue
        tally[f"replicas dropped: {drop.reason}"] += 1
        time = drop.time + skew
        if drop.reason not in ("lost", "damaged") or drop.node in outages.nodes_hit({"rot"}, 0, time):
            continue
        if drop.reason == "damaged" and drop.node in outages.nodes_hit({"torn"}, drop.time - skew, time):
            continue
        if drop.reason == "damaged" or not outages.may_have_lost(drop.node, time):
            yield "replicas", f"{drop.digest}: {drop.reason} on {drop.node} at {time:.3f}, for no reason"


def _kept(key: Key, history: History, outages: Outages, tally: Counter, skew: float) -> Iterator[Violation]:
    """A node that is asked to stop keeps its replicas, but for one so new that it has not heard it published.

    A replica is made by a Put, by a repair after a loss or a rebuild, or by a read from SSD.
    """
    for drop in key.drops:
        time = drop.time + skew
        if drop.reason != "lost" or drop.node not in outages.nodes_hit({"stop"}, time - NOTICED_S, time):
            continue
        if outages.may_have_lost(drop.node, time, LOSES_MEMORY - {"stop"}):
            continue
        stopped = outages.last_began("stop", drop.node, time) - skew
        lately = stopped - SETTLED_S
        # "Stored" means that every node has heard.
        heard_by = {"stored": stopped, "unknown": lately}
        puts = [call for call, result in key.puts.values() if call.end >= heard_by.get(result, math.inf)]
        reads = [call for call, _ in key.hits if call.end >= lately and drop.node in history.nodes_with_ssd]
        losses = [d for d in key.drops if d.reason in ("lost", "damaged") and d.node not in (None, drop.node)]
        if (
            any(call.begin <= time for call in puts + reads)
            or any(lately <= loss.time <= time for loss in losses)
            or outages.rebuilding(lately, time)
            or drop.node in outages.nodes_hit({"rot", "torn"}, 0, time)
        ):
            tally["replicas dropped: young at a stop"] += 1
        else:
            yield "kept", f"{key.name}: lost on {drop.node} at {time:.3f}, which was only asked to stop"


def gaps(history: History, tally: Counter, full: bool) -> Iterator[Violation]:
    """A run that tried too little proves nothing."""
    needed = ["hits", "puts: stored", "puts: exists", "hits late in a lease"]
    for name in needed + ["misses of saved keys: evicted"] * full:
        if tally[name] < 10:
            yield "coverage", f"only {tally[name]} {name}"
    if not history.faults:
        yield "coverage", "no faults"
    if full and max(history.fills, default=0) < FULL:
        yield "coverage", f"the pool was never {FULL:.0%} full"
    for name in AUDITS - {audit["audit"] for audit in history.audits}:
        yield "coverage", f"no audit of {name}"


def report(folder: Path, *, skew: float, full: bool) -> tuple[bool, str]:
    """Whether the run passed, and a page that says so."""
    history = histories.read(folder)
    violations, tally = check(history, skew=skew, full=full)
    violations += gaps(history, tally, full)

    groups = defaultdict(list)
    for name, count in sorted(tally.items()):
        group, _, item = name.partition(": ")
        groups[group].append(f"{count} {item}".strip())
    groups["seconds until"] = [f"{audit['seconds']:.1f} {audit['audit']}" for audit in history.audits]
    if history.fills:
        groups["space in use"] = [
            f"{statistics.median(history.fills):.1%} median",
            f"{max(history.fills):.1%} peak",
        ]
    lines = [f"  {group}: {', '.join(items)}" for group, items in groups.items()]
    for promise, count in Counter(promise for promise, _ in violations).items():
        lines.append(f"  failed {promise}: {count} times")
        lines += [f"    {text}" for name, text in violations if name == promise][:SHOWN]
    return not violations, "\n".join([*lines, f"  {len(violations)} violations"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--skew", type=float, default=0, help="seconds by which the machines' clocks differ")
    parser.add_argument("--roomy", action="store_true", help="the pool never filled, so may not have evicted")
    options = parser.parse_args()
    passed, page = report(options.folder, skew=options.skew, full=not options.roomy)
    print(page)
    sys.exit(not passed)


if __name__ == "__main__":
    main()
