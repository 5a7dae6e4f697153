"""Holds the evidence in a folder (see history.py) against the promises of docs/promises.md.

It knows the pool only as its users do, from the documents.
"""

import argparse
import bisect
import math
import statistics
import sys
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from pathlib import Path

import gate
import history as histories
from history import History
from key import Key, keys_of
from keys import STATUS_S, KeyCheck, Violation
from links import Links
from outages import LOSES_MEMORY, LOSES_SSD, NOTICED_S, SETTLED_S, Outages, stalled

LATE_S = 1  # How long after its deadline a call may be seen to end, by a Python thread on a busy machine.
AUDITS = {"a healthy pool", "no reserved space", "puts", "clears", "an empty pool"}
FULL = 0.95
MOST_SKEW_S = 0.1  # Clocks that are further apart would explain too much.
SHOWN = 5


def check(history: History, *, skew: float = 0, full: bool = True) -> tuple[list[Violation], Counter]:
    """Returns what was violated, and counts of what was tried."""
    faults = {(fault.kind, fault.name or i) for i, fault in enumerate(history.faults)}
    tally = Counter([f"faults: {kind}" for kind, _ in faults] + [f"calls: {c.kind}" for c in history.calls])
    outages, keys = Outages(history), keys_of(history)
    links = Links(history, keys, outages, lambda name, call: checks[name].missing(call))
    checks = {name: KeyCheck(key, outages, links, tally, skew=skew, full=full) for name, key in keys.items()}
    violations = [("crash", line) for line in history.crashes]
    violations += [("crash", f"{name} did not finish") for name, done in history.machines.items() if not done]
    for name, key in keys.items():
        tally.update(f"puts: {result}" for _, result in key.puts.values())
        tally["hits"] += len(key.hits)
        violations += _kept(key, history, outages, tally, skew)
        violations += checks[name].violations()
    violations += gate.violations(history, list(keys.values()), tally)
    violations += [] if full else _evictions(history, outages)
    violations += _deadlines(history, tally)
    violations += _replicas(history, outages, tally, skew)
    violations += [("liveness", f"no {a['audit']}: {a['trouble']}") for a in history.audits if a["trouble"]]
    return violations, tally


def _evictions(history: History, outages: Outages) -> Iterator[Violation]:
    """In a pool that has room, whether or not anybody missed the object."""
    for drop in history.drops:
        if not drop.node and drop.reason == "evicted" and not outages.ssd_behind(drop.time):
            yield "saved", f"{drop.digest}: evicted at {drop.time:.3f}, from a pool that has room"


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
    stored_at = {store.object: store.time for store in sorted(history.stores, key=lambda store: -store.time)}
    for drop in history.drops:
        if not drop.node:
            continue
        tally[f"replicas dropped: {drop.reason}"] += 1
        time = drop.time + skew
        # Rot harms only what is on the disk by then.
        is_rotten = drop.node in outages.nodes_hit({"rot"}, stored_at.get(drop.object, 0) - SETTLED_S, time)
        if drop.reason == "damaged":
            is_explained = is_rotten or drop.node in outages.nodes_hit({"torn"}, drop.time - skew, time)
        elif drop.reason == "lost":
            tally["replicas dropped: lost from SSD"] += drop.tier == "ssd"
            kinds = LOSES_SSD if drop.tier == "ssd" else LOSES_MEMORY
            # A node that finds damage may restart before it has said so.
            is_explained = outages.may_have_lost(drop.node, time, LOSES_MEMORY if is_rotten else kinds)
        else:
            continue
        if not is_explained:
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


def gaps(
    history: History, tally: Counter, full: bool, quota: bool, budget: bool = False, audited: bool = True
) -> Iterator[Violation]:
    """A run that tried too little proves nothing. One that is not `audited` has no faults to recover from."""
    needed = ["hits", "puts: stored", "puts: exists", "hits late in a lease"]
    for name in needed + ["misses of saved keys: evicted"] * full:
        if tally[name] < 10:
            yield "coverage", f"only {tally[name]} {name}"
    ranks = [process for process in history.processes if "rank" in process.client]
    if ranks and not any(rank.shared_bytes for rank in ranks):
        yield "coverage", "nothing came from shared buffers"
    # On ten machines, the clients' have no node.
    if not history.machines and not any(process.near_bytes for process in history.processes):
        yield "coverage", "nothing came from near copies"
    if not any(process.packed_bytes for process in history.processes):
        yield "coverage", "nothing was packed"
    if history.skew > MOST_SKEW_S:
        yield "coverage", f"the clocks are known only to within {history.skew:.3f} s"
    if audited and not history.faults:
        yield "coverage", "no faults"
    filled = max(history.fills, default=0) >= FULL
    # With nodes away, what is left of the pool may be smaller than the quota.
    if quota and max(history.fills_with_all_up, default=1) >= FULL:
        yield "coverage", "the pool filled, so the evictions may not have been the quota's"
    if full and quota and (count := _evictions_while_whole(history)) < 10:
        yield "coverage", f"only {count} evictions while every node was up and the pool had room"
    if full and not quota and not budget and not filled:
        yield "coverage", f"the pool was never {FULL:.0%} full"
    for name in AUDITS - {audit["audit"] for audit in history.audits} if audited else ():
        yield "coverage", f"no audit of {name}"


def _evictions_while_whole(history: History) -> int:
    """Those between two readings of the status, one soon after the other, that both found every node up."""
    whole = sorted(history.whole_at)
    after = (bisect.bisect(whole, d.time) for d in history.drops if not d.node and d.reason == "evicted")
    return sum(0 < i < len(whole) and whole[i] - whole[i - 1] < STATUS_S for i in after)


def report(
    folder: Path,
    *,
    skew: float = 0,
    full: bool,
    quota: bool = False,
    budget: bool = False,
    acts: Sequence[str] = (),
) -> tuple[bool, str]:
    """Whether the run passed, and a page that says so."""
    history = histories.read(folder)
    violations, tally = check(history, skew=skew + history.skew, full=full)
    violations += gaps(history, tally, full, quota, budget)
    violations += gate.gaps(history, acts, FULL)
    return not violations, page(history, violations, tally)


def page(history: History, violations: list[Violation], tally: Counter) -> str:
    groups = defaultdict(list)
    for name, count in sorted(tally.items()):
        group, _, item = name.partition(": ")
        groups[group].append(f"{count} {item}".strip())
    groups["seconds until"] = [f"{audit['seconds']:.1f} {audit['audit']}" for audit in history.audits]
    if shared_bytes := sum(process.shared_bytes for process in history.processes):
        groups["from shared buffers"] = [f"{shared_bytes >> 20} MiB"]
    groups["from near copies"] = [f"{sum(each.near_bytes or 0 for each in history.processes) >> 20} MiB"]
    groups["packed"] = [f"{sum(process.packed_bytes for process in history.processes) >> 20} MiB"]
    if ways := [str(fault.name) for fault in history.faults if fault.kind == "hold"]:
        groups["etcd restored"] = ways
    if history.machines:
        groups["machines"] = [str(len(history.machines)), f"clocks within {history.skew * 1e3:.0f} ms"]
    if history.fills:
        groups["space in use"] = [
            f"{statistics.median(history.fills):.1%} median",
            f"{max(history.fills):.1%} peak",
        ]
    lines = [f"  {group}: {', '.join(items)}" for group, items in groups.items()]
    for promise, count in Counter(promise for promise, _ in violations).items():
        lines.append(f"  failed {promise}: {count} times")
        lines += [f"    {text}" for name, text in violations if name == promise][:SHOWN]
    return "\n".join([*lines, f"  {len(violations)} violations"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--skew", type=float, default=0, help="seconds between clocks that were not compared")
    parser.add_argument("--roomy", action="store_true", help="the pool never filled, so may not have evicted")
    parser.add_argument("--quota", action="store_true", help="a quota did the evicting, so it never filled")
    parser.add_argument("--budget", action="store_true", help="the write budget did, so it never filled")
    options = parser.parse_args()
    passed, page = report(
        options.folder, skew=options.skew, full=not options.roomy, quota=options.quota, budget=options.budget
    )
    print(page)
    sys.exit(not passed)


if __name__ == "__main__":
    main()
