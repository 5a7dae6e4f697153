"""A drive that an earlier version wrote is judged once, and stays bound by every later Remove."""

import shutil
from pathlib import Path

import pytest
from fleet import NODES, Fleet
from harness import wait_until
from stored_pool import Load, StoredPool


def power_cut(fleet: Fleet, drives: Path | None = None) -> None:
    """Afterwards the nodes have the SSDs that are in `drives`."""
    fleet.stop(*NODES, *fleet.metas)
    if drives:
        for node in NODES:
            ssd = fleet.dir / node / "ssd"
            shutil.rmtree(ssd) if ssd.is_dir() else ssd.unlink()
            (drives / node).rename(ssd)
    fleet.start(*NODES, *fleet.metas)
    fleet.wait_ready()


def copy_drives(fleet: Fleet) -> Path:
    for node in NODES:
        shutil.copytree(fleet.dir / node / "ssd", fleet.dir / "shelf" / node)
    return fleet.dir / "shelf"


def awaits_release(fleet: Fleet) -> bool:
    return any("kvtarn release" in problem for problem in fleet.status()["problems"])


def check_withheld_then_release(pool: StoredPool) -> None:
    assert not pool.misread(pool.items, all_miss=True)
    wait_until(lambda: awaits_release(pool.fleet), "the status to ask for a release")
    for node in NODES:
        pool.fleet.run("release", node)
    wait_until(lambda: not awaits_release(pool.fleet), "the status to stop asking")
    wait_until(lambda: not pool.misread(pool.items), "the released objects")


# The second noted its horizons, which show that its drives have missed nothing.
@pytest.mark.parametrize(("commit", "withheld"), [("7b3d991", True), ("7bf192d", False)])
@pytest.mark.parametrize("at_upgrade", ["open", "fail"])
def test_drives_that_are_put_back_lose_nothing_and_bring_nothing_back(
    load: Load, commit: str, withheld: bool, at_upgrade: str
) -> None:
    pool = load(f"{commit}-killed")
    fleet = pool.fleet
    shelf = copy_drives(fleet)
    if at_upgrade == "fail":
        for node in NODES:
            shutil.rmtree(fleet.dir / node / "ssd")
            (fleet.dir / node / "ssd").touch()
    fleet.start(*NODES, *fleet.metas)
    fleet.wait_ready()
    for item in pool.items[::3]:
        assert fleet.client(item.namespace).remove(item.key)
        item.gone = True

    power_cut(fleet, shelf)
    if withheld:
        check_withheld_then_release(pool)
        power_cut(fleet)
    assert not pool.misread(pool.items)
    assert not awaits_release(fleet)
