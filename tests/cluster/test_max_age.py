"""`kvtarn max-age`: nothing older is read."""

import json
import time
from collections.abc import Callable

import kvtarn
import pytest
from harness import KIB, MIB, Pool, missing, payload, save, scrape, wait_until

TOKEN = "a token for the whole pool"


def ages(pool: Pool, **options: object) -> dict[str, float]:
    listed = json.loads(pool.run("max-age", "--json", **options).stdout)
    return {each["prefix"]: each["max_age_seconds"] for each in listed}


def test_neither_reading_nor_keeping_makes_an_object_younger(make_pool: Callable[..., Pool]) -> None:
    pool = make_pool()
    pool.run("max-age", "*", "30d")
    pool.run("max-age", "chat/*", "1h")
    chat, other = pool.client(namespace="chat/model"), pool.client(namespace="chatter/model")
    objects, others = save(chat, "key", 20, MIB), save(other, "key", 20, MIB)
    run = kvtarn.group_keys(kvtarn.chunk_keys(range(256 * 16)))
    chunks = [payload(key.hex(), 64 * KIB) for key in run]
    chat.publish(run, chunks, keep_for=3600)
    assert "old, and expires in" in pool.run("explain", "key-0", "--namespace=chat/model").stdout
    time.sleep(2)
    assert not missing(chat, objects)
    assert set(chat.publish(run, chunks)) == {kvtarn.PutResult.EXISTS}

    pool.run("max-age", "chat/*", "2s")
    assert not any(chat.probe(run).found)
    assert missing(chat, objects) == list(objects)
    assert not missing(other, others)
    assert "has expired" in pool.run("explain", "key-0", "--namespace=chat/model", code=None).stdout
    metrics = [scrape(server.http) for server in pool.servers("meta")]
    assert {each['kvtarn_meta_max_age_seconds{prefix="chat/*"}'] for each in metrics} == {2}
    assert sum(each['kvtarn_meta_dropped_replicas_total{reason="expired"}'] for each in metrics) > 40

    pool.run("max-age", "chat/*", "--remove")
    assert ages(pool) == {"*": 30 * 86400}
    objects = save(chat, "key", 20, MIB)
    time.sleep(2)
    assert not missing(chat, objects)


def test_an_object_expires_on_time_though_its_leader_is_killed(make_pool: Callable[..., Pool]) -> None:
    pool = make_pool()
    pool.run("max-age", "brief", "10s")
    brief, other = pool.client(namespace="brief"), pool.client(namespace="other")
    others = save(other, "key", 64, KIB)
    began = time.monotonic()
    objects = save(brief, "key", 64, KIB)
    stored = time.monotonic()
    pool.kill(pool.busiest_leader())
    assert not missing(brief, objects) or time.monotonic() > began + 10
    time.sleep(max(0, stored + 10.5 - time.monotonic()))
    assert missing(brief, objects) == list(objects)
    assert not missing(other, others)


def test_an_object_ages_while_the_whole_pool_is_down(make_pool: Callable[..., Pool]) -> None:
    pool = make_pool(nodes=3, memory="16MiB", ssd="256MiB")
    stored = {name: save(pool.client(namespace=name), "key", 20, MIB) for name in ("brief", "lasting")}
    save(pool.client(), "filler", 60, MIB)
    pool.run("max-age", "brief", "8s")
    pool.run("max-age", "lasting", "1h")
    pool.down()
    time.sleep(8)
    pool.up()
    lasting = pool.client(namespace="lasting")
    wait_until(lambda: not missing(lasting, stored["lasting"]), "the younger objects to be back")
    assert missing(pool.client(namespace="brief"), stored["brief"]) == list(stored["brief"])


def test_a_tenant_sees_its_own_ages_and_changes_none(make_pool: Callable[..., Pool]) -> None:
    pool = make_pool(meta=1, nodes=1, replicas=1, token=TOKEN)
    for pattern, age in ("*", "3h"), ("a/*", "2h"), ("b/*", "1h"):
        pool.run("max-age", pattern, age)
    narrow = {"KVTARN_TOKEN": pool.token("--write=a/*")}
    pool.run("max-age", "a/*", "3h", env=narrow, code=4)
    pool.run("max-age", "a/*", "--remove", env=narrow, code=4)
    assert ages(pool, env=narrow) == {"*": 3 * 3600, "a/*": 2 * 3600}


@pytest.mark.parametrize("age", ["24", "0s", "999ms", "366d", "soon", "1e3s", "h", "6M"])
def test_a_bad_age_is_refused(pool: Pool, age: str) -> None:
    assert "from 1s to 365d with its unit" in pool.run("max-age", "chat/*", age, code=2).stderr
    assert not ages(pool)
