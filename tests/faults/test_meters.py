"""Links that are always capped explain a read that ran out of time, if their meters show them full."""

import pytest
from history import Meter
from test_checker import Story, large

_BYTES_PER_S = 10e6  # An object has 5 MB, which is a tenth of what such a link sends in a call's 5 s.


def _metered(story: Story, **shares: float) -> Story:
    """Each node's link sends at that share of its rate from 10 to 15, and is otherwise idle."""
    for node, share in shares.items():
        sent = round(5 * share * _BYTES_PER_S)
        story.history.meters[f"store-{node}"] = Meter(_BYTES_PER_S, [0, 10, 15, 99], [0, 0, sent, sent])
    return story


def _late(story: Story, at: float = 10) -> Story:
    return story.miss(at, "timeout", took=4.99)


def _copies() -> Story:
    return large("a b", "usual")


def _pieces() -> Story:
    return large("a b c d e", "usual", pieces=4)


def _behind_a_gap(took: float) -> Story:
    """The read stops at a key that was never put, and so gives no reason for ours."""
    story = large().miss(10, "miss", took=took, past_gaps=True)
    read = story.history.calls[-1]
    read.keys, read.results = ["never put", *read.keys], [None, None]
    return story


def _with_a_bystander() -> Story:
    """The read also goes without a key on node b."""
    story, other = _late(large()), Story("b", namespace="single")
    story.history.calls += other.history.calls
    story.history.stores += other.history.stores
    read = next(call for call in story.history.calls if call.stopped_by)
    read.keys, read.results, read.past_gaps = [*read.keys, "k"], [None, None], True
    return story


EXPLAINED = {
    "the only holder has no room for it": _metered(_late(large()), a=0.86),
    "neither copy's holder has": _metered(_late(_copies()), a=1, b=1),
    "two pieces' holders have none": _metered(_late(_pieces()), a=1, b=1),
    "one has none, and another is out": _metered(_late(_pieces().fault("kill", 9, 20, "store-b")), a=1),
    "a restore is shed": _metered(large().miss(10, "overloaded"), a=0.71),
    "a get runs out of time": _metered(large().call("get", 10, None, took=4.99), a=1),
    "a restore runs out of time behind a gap": _metered(_behind_a_gap(4.99), a=1),
}

UNEXPLAINED = {
    "no meter": _late(large()),
    "the holder has just enough room": _metered(_late(large()), a=0.84),
    "a restore is shed though there is room": _metered(large().miss(10, "overloaded"), a=0.69),
    "it was full at another time": _metered(_late(large(), at=13), a=1),
    "another node is full": _metered(_late(large()), a=0, b=1),
    "one copy's holder has room": _metered(_late(_copies()), a=1, b=0.5),
    "the parity could stand in": _metered(_late(_pieces()), a=1),
    "a chunk did not need the full link": _metered(_with_a_bystander(), a=1, b=0),
    "a timeout comes early": _metered(large().miss(10, "timeout", took=2), a=1),
    "a get gives nothing, early": _metered(large().call("get", 10, None), a=1),
    "a restore gives nothing behind a gap, early": _metered(_behind_a_gap(2), a=1),
    "a lookup runs out of time": _metered(large().call("lookup", 10, None, 4.99, stopped_by="timeout"), a=1),
    "the object is gone for no reason": _metered(_late(large().drop(5, "expired", None)), a=1),
} | {
    f"it says {reason}": _metered(large().miss(10, reason, took=4.99), a=1)
    for reason in ("miss", "unavailable", "corrupt", "size")
}


@pytest.mark.parametrize("name", EXPLAINED)
def test_explained(name: str) -> None:
    assert EXPLAINED[name].broken() == set()


@pytest.mark.parametrize("name", UNEXPLAINED)
def test_unexplained(name: str) -> None:
    assert UNEXPLAINED[name].broken() == {"saved"}


def test_a_wrong_byte_is_never_explained() -> None:
    assert _metered(large().hit(10, "wrong", took=4.99), a=1).broken() == {"bytes"}
