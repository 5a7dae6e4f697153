"""Wishes to keep: keep and keep_for."""

import math
from collections.abc import Callable

import kvtarn
import pytest
from harness import KIB, MIB, Pool, missing, payload, save, scrape

TOKEN = "a token for the whole pool"


@pytest.mark.parametrize("tiers", [{"memory": "16MiB"}, {"memory": "8MiB", "ssd": "16MiB"}])
def test_a_kept_prompt_outlives_a_failover_and_ten_poolfuls(
    make_pool: Callable[..., Pool], tiers: dict[str, str]
) -> None:
    pool = make_pool(nodes=5, **tiers)
    client = pool.client()
    keys = kvtarn.group_keys(kvtarn.chunk_keys(range(256 * 12)))
    prompt = {key: payload(key.hex(), 128 * KIB) for key in keys}
    client.publish(keys[:2], list(prompt.values())[:2])
    assert all(result.cached for result in client.publish(keys, prompt.values(), keep_for=7200))
    kept, released = save(client, "kept", 2, 128 * KIB), save(client, "released", 2, 128 * KIB)
    assert client.keep([*kept, *released, "absent"], 7200) == 4
    assert client.keep(released, 0) == 2

    leader = pool.busiest_leader()
    pool.kill(leader)
    for batch in range(120):
        results = client.publish([f"scan-{batch}-{n}" for n in range(8)], [bytes(MIB)] * 8)
        assert set(results) == {kvtarn.PutResult.STORED}
    assert {key: client.get(key) for key in keys} == prompt
    assert not missing(client, kept)
    assert client.probe(released).found == [False, False]
    assert "It is kept for another" in pool.run("explain", "kept-0").stdout
    heirs = [server for server in pool.servers("meta") if server.name != leader]
    assert sum(scrape(server.http)["kvtarn_meta_kept_bytes"] for server in heirs) >= 14 * 128 * KIB


def test_a_quarter_may_be_kept_and_no_tenant_gets_it_all(make_pool: Callable[..., Pool]) -> None:
    pool = make_pool(meta=1, nodes=1, replicas=1, memory="64MiB", token=TOKEN)
    granted = []
    for tenant, token in ("a", pool.token("--write=a/*")), ("b", pool.token("--write=b/*")), ("c", TOKEN):
        client = pool.client(namespace=f"{tenant}/model", token=token)
        granted.append(sum(client.start_keep(save(client, "key", 16, MIB), 600).result().found))
    assert granted == [8, 4, 4]

    with pytest.raises(kvtarn.Rejected, match="may only read"):
        pool.client(namespace="a/model", token=pool.token("--read=a/*")).keep(["key-0"], 0)


@pytest.mark.parametrize("seconds", [-1, 86401, math.inf, math.nan])
def test_a_bad_time_is_refused_and_stores_nothing(pool: Pool, seconds: float) -> None:
    client = pool.client()
    with pytest.raises(ValueError, match="from 0 to 86400 seconds"):
        client.keep(["badly timed"], seconds)
    with pytest.raises(ValueError, match="from 0 to 86400 seconds"):
        client.publish(["badly timed"], [b"bytes"], keep_for=seconds)
    assert client.probe(["badly timed"]).count == 0
