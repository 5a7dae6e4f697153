"""Nodes that leave a pool: in what order they are emptied, and how the commands end."""

import re
import signal
from collections.abc import Callable

import pytest
from harness import MIB, Pool, missing, save, wait_until


def test_what_is_in_use_outlives_two_nodes_that_go_half_drained(make_pool: Callable[..., Pool]) -> None:
    pool = make_pool(meta=1, nodes=6)
    leaving = {name: pool.add_node(name, "--max-rate", "8MB") for name in ("one", "two")}
    pool.wait_healthy()
    client = pool.client()
    objects = save(client, "key", 120, MIB)
    in_use = dict(list(objects.items())[::4])
    for _ in range(3):
        assert not missing(client, in_use)

    before = {name: pool.node_status(name)["replicas"] for name in leaving}
    for name in leaving:
        pool.start("drain", name)
    wait_until(
        lambda: all(pool.node_status(name)["replicas"] <= before[name] // 2 for name in leaving),
        "half of the replicas to move",
        120,
    )
    for node in leaving.values():
        node.kill()
    assert not missing(client, in_use)


def test_a_drain_ends_in_its_time_and_says_what_it_left(make_pool: Callable[..., Pool]) -> None:
    pool = make_pool(meta=1, nodes=2, replicas=2)
    pool.wait_healthy()
    save(pool.client(), "key", 3, MIB)
    pool.kill("store-b", number=signal.SIGTERM)
    pool.add_node("full", "--max-rate", "1KB")
    said = pool.run("drain", "store-a", "--within", "15s", code=3).stdout
    assert re.match(r"Time is up\. store-a still has 3 replicas, of 3(\.\d+)? MiB", said), said
    assert pool.node_status("store-a")["draining"]
    assert "--within" in pool.run("drain", "store-a", "--within", "1s", "--cancel", code=2).stderr


def test_a_drain_from_six_nodes_to_four_ends_and_one_to_three_is_refused(
    make_pool: Callable[..., Pool],
) -> None:
    pool = make_pool(meta=1, nodes=6)
    pool.wait_healthy()
    client = pool.client()
    objects = save(client, "key", 12, MIB)
    first, second, third, *_ = pool.names("node")
    pool.run("retire", first)
    assert "it can be stopped" in pool.run("drain", second).stdout
    assert "would be lost" in pool.run("retire", third, code=3).stderr
    pool.run("drain", "--cancel", third)
    pool.kill(second)
    assert not missing(client, objects)


def test_a_drain_does_not_end_on_what_was_true_before_a_node_died(make_pool: Callable[..., Pool]) -> None:
    pool = make_pool(meta=1, nodes=6)
    pool.wait_healthy()
    save(pool.client(), "key", 12, MIB)
    pool.run("retire", "store-f")
    assert "it can be stopped" in pool.run("drain", "store-a").stdout
    again = pool.start("drain", "store-a", "--timeout=10s")
    assert again.stderr is not None and "replicas to move" in again.stderr.readline()
    with pool.paused("meta-a"):  # So the node hears of no change.
        pool.kill("store-b")
        assert again.wait(timeout=90) == 3


def test_a_drain_that_needs_a_node_waits_for_one_that_is_late(make_pool: Callable[..., Pool]) -> None:
    pool = make_pool(meta=1, nodes=2, replicas=1)
    pool.wait_healthy()
    objects = save(client := pool.client(), "key", 24, MIB // 16)
    with pool.paused("store-b"):
        drain = pool.start("drain", "store-a", "--timeout=9m")
        wait_until(lambda: "node is gone" in (pool["meta-a"].dir / "log").read_text(), "its end", 120)
        assert "Bring back store-b" in pool.run("drain", "store-a", "--timeout=10s", code=3).stderr
    assert drain.wait(timeout=120) == 0
    pool.kill("store-a")
    assert not missing(client, objects)


def test_a_departure_says_that_its_node_has_started_again(make_pool: Callable[..., Pool]) -> None:
    pool = make_pool(meta=1, nodes=2, replicas=2)
    pool.wait_healthy()
    save(pool.client(), "key", 3, MIB)
    pool.kill("store-b", number=signal.SIGTERM)
    pool.add_node("full", "--max-rate", "1KB")
    depart = pool.start("depart", "store-a")
    assert depart.stderr is not None
    assert "replicas to move" in depart.stderr.readline()
    pool.kill("store-a", number=signal.SIGTERM)
    pool.restart("store-a")
    assert "store-a has started again" in depart.stderr.read()
    assert depart.wait() == 3


def test_only_a_departure_ends_when_its_node_starts_again(make_pool: Callable[..., Pool]) -> None:
    pool = make_pool(meta=1, nodes=4, replicas=2)
    pool.wait_healthy()
    client = pool.client()
    objects = save(client, "key", 8, MIB)
    pool.run("drain", "store-a")
    for name in ("store-a", "store-b"):
        assert "is empty" in pool.run("depart", name).stdout
        pool.kill(name, number=signal.SIGTERM)
        pool.restart(name)

    def only_the_drained_one_is_named() -> bool:
        return [line.split(",")[0] for line in pool.status()["problems"]] == [
            "store-a: started again after a drain"
        ]

    wait_until(only_the_drained_one_is_named, "status to name store-a")
    wait_until(lambda: not pool.node_status("store-b")["draining"], "store-b to take replicas")
    assert not missing(client, objects)

    pool.run("close")
    assert "closed" in pool.run("depart", "store-c").stdout
    assert not pool.node_status("store-c")["draining"]


@pytest.mark.parametrize("silent", ["meta", "node"])
def test_a_departure_outwaits_a_silence_at_its_start(make_pool: Callable[..., Pool], silent: str) -> None:
    pool = make_pool(meta=1, nodes=3, replicas=2, near_copies=True)
    pool.wait_healthy()
    save(pool.client(), "key", 6, MIB)
    paused = pool.names("meta") if silent == "meta" else ["store-a"]
    pool.pause(*paused)
    depart = pool.start("depart", "store-a", "--within", "9m")
    assert "was not confirmed within 7s" in pool.run("depart", "store-a", "--within", "7s", code=3).stderr
    pool.resume(*paused)
    assert "store-a is empty" in depart.communicate()[0]
