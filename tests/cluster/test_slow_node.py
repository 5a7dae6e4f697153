"""A node whose link is far slower than the rest, but whose heartbeats are punctual."""

import itertools

import pytest
from harness import MIB, missing, payload, repeatedly, save, wait_until
from harness.wire import ask

SIZE = 1 * MIB


@pytest.mark.without_near_copies("its repeated reads must cross the nodes' links")
def test_what_is_read_from_a_slow_node_comes_to_be_held_elsewhere(make_pool):
    pool = make_pool(nodes=3, replicas=1, memory="64MiB")
    pool.add_node("limping", "--max-rate", "2MB")
    client = pool.client(timeout=60)
    objects = save(client, "object", 16, SIZE)
    keys = itertools.cycle(objects)

    def read():
        key = next(keys)
        assert client.get(key) == payload(key, SIZE)

    def stranded() -> list[str]:
        return [key for key in objects if pool.holders_of(key) == {"limping"}]

    assert stranded()
    with repeatedly(read, read, read):
        wait_until(lambda: not stranded(), "the slow node to be bypassed", timeout=120)
    assert not missing(client, objects)


def test_the_status_names_a_slow_node(make_pool):
    """Clients name two nodes. Only one of them has a slow link."""
    pool = make_pool(nodes=3, meta=1, memory="8MiB", node_flag=["--max-rate=100MB"])
    pool.add_node("limping", "--max-rate", "2MB")
    named = [pool.node_status(name)["address"] for name in ("limping", "store-a")]
    report = " ".join(f'slow_nodes: "{address}"' for address in named) + " map_request {}"
    with repeatedly(lambda: ask(pool.address, report)):
        wait_until(lambda: pool.node_status("limping")["slow"], "the mark")
        assert "slow" in next(line for line in pool.run("status").stdout.splitlines() if "limping" in line)
        assert not pool.node_status("store-a")["slow"]
