"""A drive that missed forgotten Removes brings nothing back, and loses nothing by waiting."""

import pytest
from fleet import NODES
from harness import wait_until
from stored_pool import ABSENT_NODE, COMMITS, Load


# Without horizons, a drive that is back for the first rebuild cannot be told from one that was never away.
@pytest.mark.parametrize(
    ("commit", "returns"), [*((each, "late") for each in COMMITS), ("7bf192d", "at once")]
)
def test_it_waits_for_release(load: Load, commit: str, returns: str) -> None:
    pool = load(f"{commit}-absent")
    fleet = pool.fleet
    waiting = [item for item in pool.items if item.on_absent_node]
    others = [item for item in pool.items if not item.on_absent_node]
    assert {item.gone for item in waiting} == {False, True}

    def check_waiting() -> None:
        fleet.wait_ready()
        assert not pool.misread(others)
        assert not pool.misread(waiting, all_miss=True)

    if returns == "late":
        fleet.start(*(node for node in NODES if node != ABSENT_NODE), *fleet.metas)
        fleet.wait_ready(len(NODES) - 1)
        fleet.start(ABSENT_NODE)
    else:
        fleet.start(*NODES, *fleet.metas)
    check_waiting()
    fleet.stop(ABSENT_NODE, *fleet.metas)
    fleet.start(ABSENT_NODE, *fleet.metas)
    check_waiting()

    assert all(fleet.client(item.namespace).remove(item.key) for item in waiting if item.gone)
    fleet.run("release", ABSENT_NODE)
    wait_until(lambda: not pool.misread([item for item in waiting if not item.gone]), "the released objects")
    assert not pool.misread(pool.items)
