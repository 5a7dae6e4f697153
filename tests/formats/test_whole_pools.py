"""What an earlier release stored opens whole, with its Removes, Clears and quotas."""

import json
import signal
import time

import pytest
from fleet import NODES, Fleet
from stored_pool import COMMITS, RELEASES, UNDATED, Load, StoredPool

WHOLE_POOLS = [f"{release}-{ending}" for release in RELEASES for ending in ("stopped", "killed")]


def check_whole(pool: StoredPool) -> None:
    pool.fleet.wait_ready()
    assert not pool.misread(pool.items)
    quotas = json.loads(pool.fleet.run("quota", "--json"))
    assert {quota["prefix"]: quota["limit_bytes"] for quota in quotas} == pool.quotas


def make_new_calls(pool: StoredPool) -> None:
    """Each must outrank what the earlier release did."""
    fleet = pool.fleet
    fleet.run("clear", "chat/reused", "--timeout=30s")
    for item in pool.items:
        item.gone |= item.namespace == "chat/reused"
    for item in pool.items[::7]:
        client = fleet.client(item.namespace)
        item.version += 1
        assert (
            client.put(item.pool_key(), item.payload()).value == "stored"
            if item.gone
            else client.remove(item.pool_key())
        )
        item.gone = not item.gone


@pytest.mark.parametrize("name", WHOLE_POOLS)
def test_it_opens_whole_and_again_after_new_calls(load: Load, name: str) -> None:
    pool = load(name)
    fleet = pool.fleet
    fleet.start(*NODES, *fleet.metas)
    check_whole(pool)

    make_new_calls(pool)
    fleet.stop(*NODES, number=signal.SIGTERM)
    fleet.stop(*fleet.metas)
    fleet.start(*NODES, *fleet.metas)
    check_whole(pool)


@pytest.mark.parametrize("commit", COMMITS)
def test_memory_is_kept_without_a_token_and_through_a_long_stop(load: Load, commit: str) -> None:
    pool = load(f"{commit}-stopped", token=None, stopped_for_s=30 * 60)
    pool.fleet.start(*NODES, *pool.fleet.metas)
    check_whole(pool)


def await_writes(fleet: Fleet, revision: int) -> bool:
    """Whether etcd got that far before it fell quiet."""
    seen, quiet_at = 0, 0.0
    while (now := fleet.revision()) < revision:
        if now > seen:
            seen, quiet_at = now, time.monotonic() + 2
        elif time.monotonic() > quiet_at:
            return False
    return True


@pytest.mark.parametrize("name", WHOLE_POOLS)
def test_it_opens_whole_after_kills_in_mid_migration(load: Load, name: str) -> None:
    """Each start gets further than the last. Nodes with kept memory get SIGTERM, since a kill loses that."""
    pool = load(name)
    fleet = pool.fleet
    fleet.start(*NODES)
    for writes in (1, 1, 2, 3, 5, 8, 13, 21, 34, 55):
        revision = fleet.revision()
        fleet.start(*fleet.metas)
        cut_short = await_writes(fleet, revision + writes)
        fleet.stop(*fleet.metas)
        fleet.stop(*NODES, number=signal.SIGKILL if name.endswith("killed") else signal.SIGTERM)
        fleet.start(*NODES)
        if not cut_short:
            break
    fleet.start(*fleet.metas)
    check_whole(pool)


@pytest.mark.parametrize("commit", UNDATED)
def test_what_has_no_date_is_too_old_for_any_greatest_age(load: Load, commit: str) -> None:
    pool = load(f"{commit}-stopped")
    pool.fleet.start(*NODES, *pool.fleet.metas)
    check_whole(pool)
    aged = next(item.namespace for item in pool.items if not item.gone)
    pool.fleet.run("max-age", aged, "365d")
    for item in pool.items:
        item.gone |= item.namespace == aged
    check_whole(pool)
