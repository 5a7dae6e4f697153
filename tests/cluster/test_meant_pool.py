"""Nothing reads, changes or joins a pool unless that pool has most of the caller's addresses."""

import json
import re
from collections.abc import Callable

import kvtarn
import pytest
from harness import KIB, Pool, free_address, missing, run, save, start, wait_until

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
        assert client.restore(["key-0"], [bytearray(4 * KIB)]).stopped_by == "unavailable"
        assert client.put("new", b"x").value == "refused"
    said = json.loads(run("status", "--json", f"--address={addresses}", code=None).stdout)
    assert any("wrong pool" in problem for problem in said["problems"])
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


def test_retired_addresses_count_for_the_pool(make_pool: Callable[..., Pool]) -> None:
    pool = make_pool(meta=3, nodes=2)
    objects = save(pool.client(), "key", 5, KIB)
    addresses = pool.address
    with kvtarn.Client(addresses, timeout=60) as running:
        assert running.remove("key-0")
        for name in ("meta-a", "meta-b"):
            pool.wait_healthy()
            pool.run("retire", name)
        assert running.remove("key-1")
    with kvtarn.Client(addresses, timeout=60) as new:
        assert new.remove("key-2") and len(missing(new, objects)) == 3
    run("clear", "default", f"--address={addresses}")
    never_its_own = f"--address={pool.address},{free_address()}"
    assert "nothing answers at" in run("clear", "default", never_its_own, code=3).stderr


def test_an_address_counts_once_however_often_it_is_written(make_pool: Callable[..., Pool]) -> None:
    pool, neighbour = make_pool(meta=3, nodes=2), make_pool(meta=1, nodes=2)
    assert pool.client().put("key", b"ours").cached and neighbour.client().put("key", b"theirs").cached
    stray = [neighbour.address, neighbour.address, neighbour.address.replace("127.0.0.1", "localhost")]
    addresses = ",".join([*stray, *pool.address.split(",")[:2]])
    for _ in range(5):
        with kvtarn.Client(addresses, timeout=60) as client:
            assert client.get("key") == b"ours"


def test_a_neighbours_refusal_does_not_make_an_outage_a_rejection(make_pool: Callable[..., Pool]) -> None:
    pool = make_pool(meta=3, nodes=2, token="the-token-of-this-pool")
    neighbour = make_pool(meta=1, nodes=1, token="the-token-of-its-neighbour")
    addresses = f"{pool.address},{neighbour.address}"
    with kvtarn.Client(addresses, token="the-token-of-this-pool") as running:
        assert running.put("key", b"x", timeout=60).cached
        pool.kill(*pool.names("meta"))
        assert [running.get("key") for _ in range(3)] == [None] * 3
    with kvtarn.Client(addresses, token="the-token-of-this-pool") as new:
        assert new.get("key") is None


def test_a_node_waits_for_the_pool_of_its_drive(make_pool: Callable[..., Pool]) -> None:
    pool, neighbour = make_pool(meta=1, nodes=1), make_pool(meta=3, nodes=1)
    drive = "--ssd=64MiB", "--keep-memory=0s"
    node = pool.add_node("mover", *drive)
    node.terminate()
    node.wait()
    where = f"--listen={free_address()}", f"--dir={pool.dir / 'mover'}", "--memory=16MiB"
    with open(log := pool.dir / "mover/log", "w") as file, pool.paused("meta-a"):
        addresses = f"--address={neighbour.address},{pool.address}"
        node = start("node", "--name=mover", addresses, *where, *drive, stdout=file, stderr=file)
        try:
            wait_until(lambda: "To move the node there" in log.read_text(), "the node to say why it waits")
            assert all(n["unattached_shards"] for n in neighbour.status()["nodes"] if n["name"] == "mover")
        finally:
            node.kill()
            node.wait()
