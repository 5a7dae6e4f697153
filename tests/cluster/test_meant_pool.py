"""Nothing changes a pool unless that pool has most of the caller's addresses."""

import re
from collections.abc import Callable

import kvtarn
import pytest
from harness import KIB, Pool, free_address, missing, run, save, wait_until

CHANGES = [
    ["remove", "key-0"],
    ["clear", "default"],
    ["quota", "default", "4KiB"],
    ["max-age", "default", "1s"],
    ["drain", "store-a"],
    ["drain", "store-a", "--cancel"],
    ["retire", "store-a"],
    ["retire", "meta-a", "--dead"],
    ["release"],
    ["release", "store-a"],
    ["roll", "--nodes-only", "--run=true"],
    ["status", "--may-restart=store-a"],
    ["close"],
]


def test_with_one_address_of_each_of_two_pools_every_change_is_refused(
    make_pool: Callable[..., Pool],
) -> None:
    pools = [make_pool(meta=1, nodes=2) for _ in range(2)]
    stored = [save(pool.client(), "key", 5, 4 * KIB) for pool in pools]
    addresses = ",".join(pool.address for pool in pools)
    for change in CHANGES:
        result = run(*change, f"--address={addresses}", code=3)
        said = result.stdout + result.stderr
        assert len(set(re.findall(r"pool ([0-9a-f]{16})", said))) == 2, (change, said)
        assert all(f"answers at {pool.address}" in said for pool in pools), (change, said)
    with kvtarn.Client(addresses, timeout=60) as client:
        assert not client.remove("key-0") and not client.clear() and not client.remove("key-0")
        assert client.get("key-0") is not None
    for pool, objects in zip(pools, stored, strict=True):
        assert not missing(pool.client(), objects)
        assert not pool.status()["closed"] and not any(node["draining"] for node in pool.status()["nodes"])


def test_one_stale_address_of_three_stops_nothing(make_pool: Callable[..., Pool]) -> None:
    pool, neighbour = make_pool(meta=3, nodes=2), make_pool(meta=1, nodes=2)
    ours, theirs = (save(each.client(), "key", 5, KIB) for each in (pool, neighbour))
    where = f"--address={neighbour.address},{pool['meta-a'].listen},{pool['meta-b'].listen}", "--timeout=60s"
    run("remove", "key-0", *where)
    assert len(missing(pool.client(), ours)) == 1
    run("clear", "default", *where)
    assert len(missing(pool.client(), ours)) == len(ours) and not missing(neighbour.client(), theirs)


@pytest.mark.parametrize("host", ["127.0.0.1", "localhost"])
def test_a_pool_that_has_lost_two_of_three_servers_takes_changes(
    make_pool: Callable[..., Pool], host: str
) -> None:
    pool = make_pool(meta=3, nodes=2)
    objects = save(pool.client(), "key", 5, KIB)
    pool.wait_healthy()
    pool.kill("meta-a", "meta-b")
    wait_until(lambda: not missing(pool.client(), objects), "the last server to take over")
    where = f"--address={pool.address.replace('127.0.0.1', host)}"
    for change in (["remove", "key-0"], ["quota", "default", "1GiB"], ["release"], ["clear", "default"]):
        run(*change, where, "--timeout=60s")
    assert len(missing(pool.client(), objects)) == len(objects)


def test_a_client_keeps_its_right_when_its_addresses_go_stale(make_pool: Callable[..., Pool]) -> None:
    pool = make_pool(meta=3, nodes=2)
    save(pool.client(), "key", 5, KIB)
    addresses = f"{pool['meta-a'].listen},{pool['meta-b'].listen},{free_address()}"
    with kvtarn.Client(addresses, timeout=60) as client:
        assert client.remove("key-0")
        pool.wait_healthy()
        pool.run("retire", "meta-a")
        assert client.remove("key-1")
    assert "nothing answers at" in run("clear", "default", f"--address={addresses}", code=3).stderr
