"""`kvtarn quota`, with the default redundancy. The fine points are in sim/scenarios/quota_test.cc."""

import json
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import KIB, MIB, Pool, missing, payload, save, scrape, wait_until

TOKEN = "the-pool-token-of-these-tests"


def quotas(pool: Pool, *args: str) -> dict[str, dict]:
    return {entry["prefix"]: entry for entry in json.loads(pool.run("quota", "--json", *args).stdout)}


def space_of(pool: Pool, pattern: str) -> int:
    return sum(
        entry["stored_bytes"] for entry in json.loads(pool.run("namespaces", "--json", pattern).stdout)
    )


def await_limit(pool: Pool, limit: int) -> None:
    wait_until(
        lambda: 0.95 * limit <= quotas(pool)["chat/*"]["used_bytes"] <= limit, "chat to be at its limit"
    )


@pytest.mark.parametrize("meta", [1, 3])
@pytest.mark.parametrize(("object_bytes", "prompt_chunks", "writers"), [(4 * MIB, 1, 1), (MIB, 8, 4)])
def test_a_tenant_that_writes_three_poolfuls_costs_another_nothing(
    make_pool, object_bytes, prompt_chunks, writers, meta
):
    """With one metadata server nothing fails over, so every count must be exact."""
    pool = make_pool(meta=meta, nodes=6, memory="128MiB", token=TOKEN)
    capacity = 6 * 128 * MIB
    limit = capacity // 4
    assert pool.run("quota", "chat/*", limit).stdout == "'chat/*' may take 192 MiB, and takes 0 B\n"
    neighbour = pool.client(namespace="search/model", token=pool.token("--write=search/*"))
    kept = {}
    while space_of(pool, "search/*") < 0.4 * capacity:
        kept |= save(neighbour, f"kept-{len(kept)}", 4 * MIB // object_bytes * 2, object_bytes)

    failovers = pool.failovers()
    token, data = pool.token("--write=chat/*"), payload("chunk", object_bytes)
    prompts = 3 * capacity // (object_bytes * prompt_chunks * writers)

    def flood(writer: int) -> list[str]:
        client = pool.client(namespace=f"chat/model-{writer}", token=token)
        keys = [[f"{prompt}-{chunk}" for chunk in range(prompt_chunks)] for prompt in range(prompts)]
        return [result.value for each in keys for result in client.publish(each, [data] * prompt_chunks)]

    with ThreadPoolExecutor(writers) as threads:
        results = [result for each in threads.map(flood, range(writers)) for result in each]
    # A failover costs each Put under way its claim, and the old leader may have counted an eviction in vain.
    disturbed = (pool.failovers() - failovers) * writers * prompt_chunks if meta > 1 else 0
    assert len(results) == 3 * capacity // object_bytes and "exists" not in results
    assert len(results) - results.count("stored") <= min(disturbed, len(results) // 10)
    assert not missing(neighbour, kept)
    await_limit(pool, limit)

    # What it is charged is what the nodes have given it.
    def error() -> float:
        on_nodes = pool.total("memory_used_bytes") - space_of(pool, "search/*")
        return abs(quotas(pool)["chat/*"]["used_bytes"] / on_nodes - 1)

    wait_until(lambda: error() < 0.01, "the nodes to free what was evicted")
    quota = quotas(pool)["chat/*"]
    print(f"{quota['used_bytes'] / limit:.1%} of the limit is used, which is off by {error():.2%}")
    held = sum(entry["objects"] for entry in json.loads(pool.run("namespaces", "--json", "chat/*").stdout))
    assert abs(quota["evictions"] - (len(results) - held)) <= min(disturbed, len(results) // 10)
    metrics = [scrape(server.http, TOKEN) for server in pool.servers("meta")]
    for name, field in (("used_bytes", "used_bytes"), ("evictions_total", "evictions")):
        assert sum(each[f'kvtarn_meta_quota_{name}{{quota="chat/*"}}'] for each in metrics) == quota[field]


def test_a_quota_is_set_changed_and_removed_while_the_tenant_has_objects(make_pool):
    pool = make_pool(nodes=2)
    client = pool.client(namespace="chat/model")
    objects = save(client, "key", 200, 10 * KIB)
    space = space_of(pool, "chat/*")
    assert "its coldest objects are being evicted" in pool.run("quota", "chat/*", space // 2).stdout
    await_limit(pool, space // 2)
    assert "over its quota" in pool.run("explain", "key-0", "--namespace=chat/model", code=1).stdout
    assert not missing(client, dict(list(objects.items())[-50:]))

    pool.run("quota", "chat/*", space)
    save(client, "more", 200, 10 * KIB)
    await_limit(pool, space)
    assert pool.run("quota", "chat/*", "--remove").stdout == "'chat/*' now has no limit\n"
    assert not missing(client, save(client, "free", 400, 10 * KIB))
    assert "There is no quota" in pool.run("quota").stdout and quotas(pool) == {}


def test_a_quota_outlives_a_failover_and_a_restart_of_the_whole_pool(make_pool):
    pool = make_pool(nodes=2, ssd="64MiB")
    client = pool.client(namespace="chat/model")
    objects = save(client, "first", 100, 10 * KIB)
    limit = space_of(pool, "chat/*")
    pool.run("quota", "chat/*", limit)

    pool.kill(leader := pool.busiest_leader())
    assert not missing(client, objects)
    save(client, "second", 200, 10 * KIB)
    pool.restart(leader)
    pool.wait_healthy()
    await_limit(pool, limit)

    client.close()
    pool.down()
    pool.up()
    pool.wait_healthy()
    save(pool.client(namespace="chat/other"), "third", 200, 10 * KIB)
    await_limit(pool, limit)
    assert space_of(pool, "chat/*") <= limit


def test_quotas_that_are_set_at_once_are_all_kept(make_pool):
    pool = make_pool(nodes=2)
    limits = {f"tenant-{number}/*": (number + 1) * MIB for number in range(24)}
    with ThreadPoolExecutor(8) as threads:
        list(threads.map(lambda each: pool.run("quota", *each, "--timeout=30s"), limits.items()))
    assert {prefix: quota["limit_bytes"] for prefix, quota in quotas(pool).items()} == limits
    assert len(quotas(pool, "tenant-2*")) == 5


def test_a_quota_that_makes_no_sense_is_refused(make_pool):
    pool = make_pool(meta=1, nodes=2)
    pool.run("quota", "chat/*", "1GiB")
    for prefix in ("*", "ch*", "chat/model", "chat/m*"):
        assert "overlaps the quota on 'chat/*'" in pool.run("quota", prefix, "1GiB", code=2).stderr
    for size in ("0", "much", "256", "9999999TiB"):
        assert "SIZE" in pool.run("quota", "search/*", size, code=2).stderr
    for arguments in (["*/model", "1GiB"], ["", "1GiB"], ["--remove"], ["chat/*", "1GiB", "--remove"]):
        pool.run("quota", *arguments, code=2)
    assert "has no quota" in pool.run("quota", "caht/*", "--remove", code=1).stderr
    assert "For a whole tenant, write 'chat/*'" in pool.run("quota", "chat", "1GiB").stdout
    assert {prefix: quota["limit_bytes"] for prefix, quota in quotas(pool).items()} == {
        "chat": 1 << 30,
        "chat/*": 1 << 30,
    }

    pool.kill(*pool.names("etcd"))
    assert "did not confirm" in pool.run("quota", "search/*", "1GiB", "--timeout=1s", code=3).stderr
