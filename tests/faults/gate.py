"""What an operator is promised: a loss that the pool has allowed costs nothing, and nor does housekeeping."""

import math
from collections import Counter
from collections.abc import Iterator, Sequence

from history import OPERATOR, Fault, History
from key import Key
from keys import Violation
from outages import ABSENT_S, GRACE_S

WAITED_S = 120  # For a node that was asked to stop.
KEPT_BY_A_ROLL = 0.99
_READ_BACK = 10


def violations(history: History, keys: list[Key], tally: Counter) -> Iterator[Violation]:
    """Misses are judged in keys.py."""
    for fault in history.faults:
        if fault.allowed_by and fault.kind == "wipe":
            tally[f"losses allowed: by {fault.allowed_by}"] += 1
    tally.update(f"acts: {act.name}" for act in history.acts)
    if history.is_all_allowed:
        yield from _losses(keys)
        yield from _needless_losses(history)
    yield from _rolls(history, keys, tally)


def _losses(keys: list[Key]) -> Iterator[Violation]:
    """This sees a loss that no read does, because its key is put again first."""
    for key in keys:
        saved = {store.object for store in key.stores} if key.copies != 1 else set()
        for drop in key.drops:
            if not drop.node and drop.reason in ("lost", "damaged", "replaced") and drop.object in saved:
                yield "gate", f"{key.name}: {drop.reason} at {drop.time:.3f}, though every fault was allowed"


def _needless_losses(history: History) -> Iterator[Violation]:
    """A drained node has nothing to lose, and one that is restarting by itself is not given up."""

    def next_fault(node: str, fault: Fault) -> float:
        later = (
            other.begin for other in history.faults if node in other.targets and other.begin > fault.begin
        )
        return min(later, default=math.inf)

    def is_alone(fault: Fault, until: float) -> bool:
        return not any(f is not fault and f.begin < until and fault.begin < f.end for f in history.faults)

    for fault in history.faults:
        for drop in history.drops:
            if drop.reason != "lost" or drop.node not in fault.targets:
                continue
            what = f"{drop.digest}: lost on {drop.node} at {drop.time:.3f}"
            if fault.allowed_by == "drain" and fault.begin <= drop.time < next_fault(drop.node, fault):
                yield "drained", f"{what}, which had been drained"
            waiting = fault.begin + GRACE_S <= drop.time < min(fault.end, fault.begin + WAITED_S)
            if fault.kind == "stop" and waiting and is_alone(fault, drop.time):
                yield "waited", f"{what}, which had said that it would be back"


def _rolls(history: History, keys: list[Key], tally: Counter) -> Iterator[Violation]:
    """By bytes. That an object left in no other way is checked with the misses of the next reading."""
    for roll in history.rolls:
        held = evicted = 0
        for key in keys:
            ends = {drop.object: drop for drop in key.drops if not drop.node}
            for name in {store.object for store in key.stores if store.time < roll.begin}:
                end = ends.get(name)
                held += key.size * (not end or end.time >= roll.begin)
                evicted += key.size * bool(
                    end and end.reason == "evicted" and roll.begin <= end.time <= roll.end
                )
        tally["rolls: MB held"] += held // 10**6
        tally["rolls: MB evicted"] += evicted // 10**6
        if evicted > (1 - KEPT_BY_A_ROLL) * held:
            yield "rolled", f"the roll at {roll.begin:.3f} evicted {evicted / held:.1%} of what the pool held"


def gaps(history: History, acts: Sequence[str], full_at: float) -> Iterator[Violation]:
    """Each of the `acts` must have led to a loss on the pool's word, during which objects were read back."""
    if not acts:
        return
    reads = [call for call in history.calls if call.process.client == OPERATOR and call.kind == "restore"]

    def hits(fault: Fault) -> int:
        during = (call for call in reads if fault.begin <= call.begin and call.end <= fault.end)
        return sum(result is not None for call in during for result in call.results)

    wipes = [f for f in history.faults if f.kind == "wipe" and f.allowed_by in ("gate", "status")]
    tried = [fault for fault in wipes if hits(fault) >= _READ_BACK]
    for name in acts:
        spans = [act for act in history.acts if act.name == name]
        if not any(act.begin <= fault.begin <= act.end for act in spans for fault in tried):
            yield "coverage", f"no allowed loss was tried in the act {name}"
    for source in ("gate", "status"):
        if not any(fault.allowed_by == source and len(fault.targets) > 1 for fault in tried):
            yield "coverage", f"no rack was lost on the word of {source}"
    if not history.refusals:
        yield "coverage", "the gate never said no"
    if not history.is_all_allowed:
        yield "coverage", "a fault was not allowed, and so might excuse a loss"
    slow = [f for f in history.faults if f.kind == "stop" and f.end - f.begin > ABSENT_S + GRACE_S]
    rolls = [roll for roll in history.rolls if roll.fill >= full_at]
    if "roll" in acts and not any(sum(r.begin <= f.begin <= r.end for f in slow) >= 2 for r in rolls):
        yield "coverage", "no two racks of a full pool were restarted slowly"
