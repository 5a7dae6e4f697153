"""Nodes come and go, and the objects stay: repair, racks, draining and joining."""

import itertools
import time

from harness import KIB, MIB, missing, payload, repeatedly, save, wait_until

SIZE = 256 * KIB


def test_killing_a_node_under_load_loses_nothing_and_is_repaired(make_pool):
    pool = make_pool(memory="16MiB", ssd="512MiB")
    client = pool.client()
    old = save(client, "old", 400, SIZE)
    saved, numbers = dict(old), itertools.count()

    def write():
        key = f"new-{next(numbers)}"
        if len(saved) < 1500 and client.put(key, payload(key, SIZE)).value == "stored":
            saved[key] = payload(key, SIZE)
        time.sleep(0.02)

    def read():
        assert not missing(client, old)

    with repeatedly(write, write, read):
        wait_until(lambda: len(saved) > 450, "some writes")
        pool.kill("store-b")
        pool.wait_for_repair()
    assert not missing(client, saved)

    pool.kill("store-c")  # Only true second replicas survive this.
    assert not missing(client, saved)


def test_replicas_stay_in_different_racks_through_a_repair(make_pool):
    pool = make_pool(nodes=2, memory="8MiB")
    pool.kill("store-a", "store-b")
    nodes = {
        name: pool.add_node(name, "--rack", name[0], "--ssd", "128MiB") for name in ("x1", "x2", "y1", "y2")
    }
    objects = save(pool.client(), "object", 100, SIZE)

    def racks() -> set[str]:
        return {"".join(sorted(name[0] for name in pool.holders_of(key))) for key in objects}

    assert racks() == {"xy"}
    nodes["x1"].kill()
    pool.wait_for_repair()
    assert racks() == {"xy"}
    assert not missing(pool.client(), objects)


def test_a_drain_moves_everything_off_even_what_is_always_leased(make_pool):
    pool = make_pool(nodes=3, replicas=1, memory="16MiB", ssd="256MiB")
    client = pool.client()
    objects = save(client, "cold", 400, SIZE) | (hot := save(client, "hot", 30, SIZE))
    assert pool.node_status("store-a")["ssd_used_bytes"] > 0

    def read():
        assert client.lookup(list(hot)) == len(hot)
        assert not missing(client, hot)

    with repeatedly(read):
        pool.run("drain", "store-a")
    assert pool.node_status("store-a")["replicas"] == 0
    pool.kill("store-a")
    assert not missing(client, objects)


def test_a_drain_goes_on_through_a_restart_of_its_node_and_ends(make_pool):
    pool = make_pool(nodes=3, replicas=1, memory="16MiB", ssd="256MiB", node_flag=["--max-rate=8MiB"])
    client = pool.client(timeout=30)
    objects = save(client, "k", 300, SIZE)
    drain = pool.start("drain", "store-a")
    wait_until(lambda: pool.node_status("store-a")["draining"], "the drain to begin")
    pool.restart("store-a")
    assert drain.wait(180) == 0
    pool.kill("store-a")
    assert not missing(client, objects)


def test_a_new_node_takes_its_share_without_being_flooded(make_pool):
    pool = make_pool(replicas=1, memory="8MiB", ssd="32MiB")
    client = pool.client()
    save(client, "old", 1600, 128 * KIB)
    pool.run("add", "node")
    pool.wait_healthy()
    newcomer = pool.names("node")[-1]
    assert pool.node_status(newcomer)["replicas"] == 0

    save(client, "first", 400, 128 * KIB)
    assert 0.15 < pool.node_status(newcomer)["payload_bytes_received"] / (400 * 128 * KIB) < 0.6
    save(client, "rest", 2000, 128 * KIB)
    assert pool.node_status(newcomer)["ssd_used_bytes"] > 28 * MIB
