"""When the name of a request's state is still true, which needs no engine to decide."""

import random

from kvtarn.engines._ledger import Ledger


def test_a_new_adapter_misnames_only_its_own_requests() -> None:
    ledger = Ledger()
    for request, adapter in [("base", None), ("tuned", 1), ("other", 2)]:
        ledger.enter(request, adapter)
    ledger.name_adapter(1, b"first", is_first_read=True)
    assert not ledger.is_misnamed("tuned")
    ledger.name_adapter(1, b"second", is_first_read=False)
    assert list(filter(ledger.is_misnamed, ["base", "tuned", "other"])) == ["tuned"]


def test_weights_that_come_back_have_their_old_name_but_not_their_old_salt() -> None:
    ledger = Ledger()
    ledger.replace_model(b"one")
    (before,) = ledger.enter("early")
    ledger.replace_model()
    (unnamed,) = ledger.enter("between")
    ledger.replace_model(b"one")
    (after,) = ledger.enter("late")
    assert (before.name, unnamed.name, after.name) == (b"one", None, b"one")
    assert len({"", before.salt, unnamed.salt, after.salt}) == 4
    assert list(filter(ledger.is_misnamed, ["early", "between", "late"])) == ["early", "between"]


def test_it_agrees_with_counting_the_changes() -> None:
    dice, ledger = random.Random(0), Ledger()
    changes = dict.fromkeys(["model", None, 1, 2], 0)
    arrivals: dict[str, tuple[int | None, int, int]] = {}
    salted: dict[tuple[str, ...], object] = {}
    for request in map(str, range(2000)):
        adapter, roll = dice.choice([None, 1, 2]), dice.random()
        if roll < 0.05:
            ledger.replace_model(dice.choice([None, b"a", b"b"]))
            changes["model"] += 1
        elif roll < 0.2 and adapter:
            ledger.name_adapter(adapter, dice.choice([b"a", b"b"]), is_first_read=False)
            changes[adapter] += 1
        elif roll < 0.6 and arrivals:
            ledger.leave(gone := dice.choice(list(arrivals)))
            del arrivals[gone]
            assert not ledger.is_misnamed(gone)
        else:
            arrivals[request] = adapter, changes["model"], changes[adapter]
            salts = tuple(one.salt for one in ledger.enter(request, adapter))
            assert salted.setdefault(salts, arrivals[request]) == arrivals[request]
        for name, (its_adapter, *then) in arrivals.items():
            assert ledger.is_misnamed(name) == (then != [changes["model"], changes[its_adapter]])
