"""Objects in pieces with parity, and prompts on few nodes."""

import itertools

import pytest
from harness import KIB, MIB, missing, payload, save, wait_until
from harness.races import racy_buffer


def test_by_default_a_byte_costs_a_quarter_more_and_outlives_one_node_after_another(make_pool):
    pool = make_pool(nodes=8, memory="16MiB", ssd="128MiB")
    client = pool.client()
    objects = {f"chunk-{n}": payload(f"chunk-{n}", 4_000_001 + 333_331 * (n % 8)) for n in range(48)}
    for key, data in objects.items():
        assert client.put(key, data).value == "stored"
    size = sum(map(len, objects.values()))
    assert 1.25 <= pool.total("payload_bytes_received") / size <= 1.26
    assert size / 2 < pool.total("ssd_bytes_written") <= 1.26 * size
    assert "any 4 of its 5 pieces" in pool.run("explain", "chunk-0").stdout

    pool.kill("store-a")
    assert not missing(client, objects)
    pool.wait_for_repair()
    pool.kill("store-b")
    assert not missing(client, objects)


@pytest.mark.parametrize("nodes", range(2, 8))
def test_a_small_pool_outlives_a_node_with_no_setting(make_pool, nodes):
    pool = make_pool(meta=1, nodes=nodes, memory="64MiB")
    client = pool.client()
    objects = save(client, "large", 8, 2 * MIB + 1) | save(client, "small", 8, KIB)
    assert not pool.status()["problems"]
    pool.kill("store-a")
    assert not missing(client, objects)


def test_a_pool_that_cannot_protect_a_put_refuses_it_and_says_why(make_pool):
    pool = make_pool(meta=1, nodes=2, memory="8MiB", node_flag=["--rack=only"])
    assert pool.client().put("key", b"x").value == "refused"
    assert "is in rack 'only'" in pool.run("status").stdout
    assert pool.client(replicas=1).put("key", b"x").value == "stored"

    pool = make_pool(meta=1, nodes=2, memory="8MiB")
    assert pool.client(replicas=3).put("key", b"x").value == "refused"
    assert "Puts that need 3 are refused" in pool.run("status").stdout


@pytest.mark.parametrize("names_prefix", [True, False])
def test_conversations_stay_on_few_nodes_and_not_all_on_the_same(make_pool, names_prefix):
    pool = make_pool(meta=1, nodes=16, memory="16MiB", replicas=1)
    client = pool.client()
    system = [f"system/{n}" for n in range(4)]
    prompts = [system + [f"{name}/{n}" for n in range(16)] for name in range(8)]
    for end, prompt in itertools.product((8, 12, 16, 20), prompts):
        cached = client.lookup(prompt[:end])
        keys = prompt[cached:end]
        client.publish(keys, [b"x"] * len(keys), prefix=prompt[:cached] if names_prefix else ())

    homes = [set().union(*(pool.holders_of(key) for key in prompt[4:])) for prompt in prompts]
    assert max(map(len, homes)) == 5
    assert len(set().union(*homes)) > 8


@pytest.mark.without_near_copies("its reads must depend on the nodes that hold the pieces")
def test_a_reader_that_misuses_its_buffers_takes_nothing_from_the_others(make_pool):
    pool = make_pool(meta=1, nodes=6, memory="256MiB")
    client, careless = pool.client(), pool.client(timeout=3)
    objects = save(client, "key", 20, 4 * MIB)
    pool.kill("store-a")  # So that ranges are rebuilt from what is already in the buffer.
    shared = racy_buffer(4 * MIB)
    with pytest.raises(ValueError, match="must not overlap"):
        careless.restore(list(objects), [shared] * len(objects))
    with pytest.raises(ValueError, match="must not overlap"):
        careless.restore(["key-0"], [[memoryview(shared)[: 3 * MIB], memoryview(shared)[2 * MIB : 3 * MIB]]])

    # No one call can tell that another writes to its buffer.
    def complaints() -> int:
        for call in [careless.start_restore([key], [shared]) for key in objects]:
            call.result()
        return pool.status()["meta"][0]["counters"]["complaints"]

    wait_until(lambda: complaints() > 20, "the careless reader to complain")
    assert not missing(client, objects)
