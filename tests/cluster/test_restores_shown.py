"""What the pool says that its clients have restored, and which of their namespaces share nothing."""

import json
import re
import uuid
from collections.abc import Callable
from typing import Any

import pytest
from harness import KIB, MIB, Pool, fetch, missing, save, scrape, wait_until
from harness.wire import Line, ask, namespace_id
from kvtarn import Client, namespace_for
from test_tenants import TOKEN, listed, metric

MOST = 2**64 - 1


def restores(pool: Pool, name: str) -> dict:
    return listed(pool)[name]["restores"]


def report(pool: Pool, text: str, **who: Any) -> None:
    ask(pool["meta-a"].listen, f"restore_report {{ {text} }} ping: true", **who)


def test_lookups_that_hit_restore_nothing_and_restores_are_counted_once(pool: Pool) -> None:
    sticky, reader = pool.client(namespace="chat/sticky"), pool.client(namespace="chat/fleet")
    assert sticky.lookup(list(save(sticky, "key", 8, 64 * KIB))) == 8 and sticky.get("never put") is None
    keys = list(save(reader, "key", 8, 64 * KIB))
    for _ in range(5):
        assert reader.restore(keys, [bytearray(64 * KIB) for _ in keys]).count == 8
    wait_until(lambda: restores(pool, "chat/fleet")["count"] == 5, "the idle client has reported")

    counted, shown = reader.counters(), restores(pool, "chat/fleet")
    assert shown["bytes"] == counted["bytes_restored"] == 40 * 64 * KIB
    assert shown["mean_wait_s"] == pytest.approx(counted["restore_microseconds"] / 5e6, abs=2e-6)
    assert shown["p99_within_s"] >= shown["mean_wait_s"]
    nothing = {"count": 0, "bytes": 0, "mean_wait_s": None, "p99_within_s": None}
    assert listed(pool)["chat/sticky"]["hits"] >= 8 and restores(pool, "chat/sticky") == nothing

    for view in (pool.status(), json.loads(fetch(pool["meta-b"].http, "/status.json")[1])):
        assert [each["restores"] for each in view["namespaces"]] == [shown, nothing]
    for command in ("status", "namespaces"):
        assert re.search(r"^chat/fleet .* 2\.5 MiB +5 ", pool.run(command).stdout, re.M)
    assert metric(pool, 'kvtarn_meta_namespace_restored_bytes_total{name="chat/fleet"}') == shown["bytes"]
    assert metric(pool, 'kvtarn_meta_namespace_restore_seconds_count{name="chat/fleet"}') == 5


def test_a_shared_restore_counts_once_for_its_rank_however_it_is_fetched(pool: Pool) -> None:
    group, keys = uuid.uuid4().hex, list(save(pool.client(), "key", 32, 128 * KIB))
    ranks = [pool.client(share_with=group, shared_bytes=MIB) for _ in range(3)]
    for rank in ranks:
        assert rank.restore(keys, [bytearray(128 * KIB) for _ in keys]).count == 32
        assert rank.restore(["never put"], [bytearray(KIB)]).count == 0
    counted = [rank.counters() for rank in ranks]
    assert [(each["restores_complete"], each["restores_stopped_by_miss"]) for each in counted] == [(1, 1)] * 3

    def all_have_reported() -> bool:
        shown = restores(pool, "default")
        return (shown["count"], shown["bytes"]) == (3, sum(each["bytes_restored"] for each in counted))

    wait_until(all_have_reported, "every rank's report")
    waited_us = sum(each["restore_microseconds"] for each in counted)
    assert 0 < restores(pool, "default")["mean_wait_s"] <= waited_us / 3e6


def test_a_client_reports_as_it_closes(pool: Pool) -> None:
    objects = save(pool.client(), "key", 3, KIB)
    for _ in range(10):
        with pool.client() as client:
            assert not missing(client, objects)
    wait_until(lambda: restores(pool, "default")["bytes"] == 30 * KIB, "every client's report")


def test_namespaces_of_one_model_are_pointed_out_while_both_are_in_use(pool: Pool) -> None:
    def use(model: str = "llama", **changes: Any) -> Client:
        settings = dict[str, Any](revision="1", dtype="bf16", layout="pages", world_size=2) | changes
        save(client := pool.client(namespace=namespace_for(model, **settings)), "key", 1, KIB)
        return client

    clients = [use(), use(rank=1), use("gemma"), use(tenant="other")]
    assert pool.status()["remarks"] == []
    clients.append(use(revision="2"))
    (remark,) = pool.status()["remarks"]
    assert remark.startswith("default/llama/bf16/0of2/*: 2 namespaces")
    assert remark in pool.run("status").stdout and remark in pool.run("namespaces").stdout
    clients[0].close()
    wait_until(lambda: pool.status()["remarks"] == [], "the old revision has gone")


def test_a_narrow_token_reports_and_sees_only_its_own(make_pool: Callable[..., Pool]) -> None:
    pool = make_pool(meta=1, nodes=2, token=TOKEN)
    hidden = [f"hidden/model/{digit * 32}" for digit in "01"]
    for client in (clients := [pool.client(namespace=name) for name in hidden]):
        save(client, "key", 1, KIB)
    reader = pool.token("--read=chat/*")
    lie = f"name_space: {namespace_id(hidden[0])} restores {{ bytes: 7 waits {{ counts: 1 }} }}"
    report(pool, lie, token=reader, namespace="chat/model")
    assert [restores(pool, name)["bytes"] for name in ("chat/model", clients[0].namespace)] == [7, 0]
    assert "share nothing" in pool.run("namespaces").stdout
    assert "hidden" not in pool.run("namespaces", "--token", reader).stdout

    for token, namespace in [(reader, "chat/*"), (pool.token("--monitor"), "")]:
        with Line(pool["meta-a"].listen, token=token, namespace=namespace) as line:
            line.send(f"restore_report {{ {lie} }} ping: true")
            assert line.admitted and line.receive_rest() == b""


def test_whatever_clients_report_the_views_work_and_the_series_are_bounded(
    make_pool: Callable[..., Pool],
) -> None:
    pool = make_pool(meta=1, nodes=2)
    absurd = [[MOST] * 29, [MOST, 1], [0] * 28 + [1], [1], []]
    for n in range(200):
        waits = f"counts: {absurd[n % len(absurd)]} sum_us: {MOST}"
        report(pool, f"restores {{ bytes: {MOST} waits {{ {waits} }} }}", namespace=f"flood/{n}\x1b\n")
    report(pool, f"restores {{ bytes: 1 waits {{ counts: {[1] * 30} }} }}", namespace="too many buckets")
    report(pool, "restores { bytes: 1 }", namespace="quiet")

    assert len(listed(pool)) == 201
    series = scrape(pool["meta-a"].http)
    assert sum(name.startswith("kvtarn_meta_namespace_") for name in series) == 128 * 18
    assert series['kvtarn_meta_namespace_restored_bytes_total{name="quiet"}'] == 1
    assert series["kvtarn_meta_unlisted_namespaces"] == 201 - 128
    assert "\x1b" not in pool.run("status").stdout + pool.run("namespaces").stdout
    assert len(json.loads(fetch(pool["meta-a"].http, "/status.json")[1])["namespaces"]) == 20
