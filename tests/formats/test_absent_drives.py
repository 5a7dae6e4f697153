"""A drive that missed forgotten Removes brings nothing back, and loses nothing by waiting."""

import json
import signal

import pytest
from fleet import NODES
from harness import run, wait_until
from stored_pool import ABSENT_NODE, COMMITS, Load


# Without horizons, a drive that is back for the first rebuild cannot be told from one that was never away.
@pytest.mark.without_near_copies("its reads must come from the drives")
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


@pytest.mark.parametrize("source", ["backup", "ssd"])
def test_a_recovery_of_etcd_does_not_release_it(load: Load, source: str) -> None:
    pool = load("7b3d991-absent")
    fleet = pool.fleet
    backup = fleet.dump_etcd()
    present = [node for node in NODES if node != ABSENT_NODE]
    fleet.start(*present, *fleet.metas)
    fleet.wait_ready(len(present))
    fleet.start(ABSENT_NODE)
    fleet.wait_ready()
    fleet.stop(*NODES, *fleet.metas, number=signal.SIGTERM)

    fleet.empty_etcd()
    if source == "backup":
        fleet.fill_etcd(backup)
    from_ssd = [f"--from-ssd={fleet.dir / present[0] / 'ssd'}"] if source == "ssd" else []
    run("recover", f"--etcd={fleet.etcd_url}", *from_ssd)
    fleet.start(*present, *fleet.metas)
    wait_until(
        lambda: json.loads(fleet.run("status", "--json", code=None) or "{}").get("objects"), "an inventory"
    )
    fleet.start(ABSENT_NODE)  # The rebuild has about ten seconds left.
    fleet.wait_ready()
    fleet.run("release")
    assert not pool.misread([item for item in pool.items if item.on_absent_node], all_miss=True)
    assert not pool.misread([item for item in pool.items if not item.on_absent_node])
