"""What has been removed, cleared or has expired leaves the nodes' files."""

import itertools
import signal
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import kvtarn
import pytest
from harness import KIB, MIB, Pool, marked, marks_in, missing, repeatedly, save, wait_until

PROMISED_S = 30


def put_marked(pool: Pool, namespace: str, count: int, size: int = 256 * KIB) -> dict[str, bytes]:
    client = pool.client(namespace=namespace)
    objects = {f"{namespace}{n}": marked(f"{namespace}{n}", size) for n in range(count)}
    assert all(client.put(key, data).cached for key, data in objects.items())
    return objects


def expect_all(client: kvtarn.Client, objects: dict[bytes, bytes]) -> None:
    assert [key for key, data in objects.items() if client.get(key) != data] == []


def test_a_remove_a_clear_and_an_age_erase_their_objects_and_no_others(
    make_pool: Callable[..., Pool],
) -> None:
    pool = make_pool(meta=1, nodes=4, memory="8MiB", ssd="32MiB")
    stored = {name: put_marked(pool, name, 10, MIB) for name in ("gone", "clear", "old", "stays")}
    save(pool.client(), "filler", 24, MIB)
    assert len(marks_in(pool.dir)) == 40

    remover = pool.client(namespace="gone")
    assert all(remover.remove(key) for key in stored["gone"])
    pool.run("clear", "clear")
    pool.run("max-age", "old", "1s")
    wait_until(lambda: marks_in(pool.dir) == set(stored["stays"]), "the bytes to go", PROMISED_S)
    assert not missing(pool.client(namespace="stays"), stored["stays"])
    assert pool.total("damaged_replicas") == 0


def test_a_kill_does_not_make_a_node_forget_what_it_has_yet_to_erase(make_pool: Callable[..., Pool]) -> None:
    pool = make_pool(meta=1, nodes=1, replicas=1, memory="8MiB", ssd="32MiB")
    put_marked(pool, "clear", 80)
    pool.run("clear", "clear")
    wait_until(lambda: pool.total("replicas") == 0, "the rows to be deleted")
    pool.kill("store-a")
    assert marks_in(pool.dir)
    pool.restart("store-a")
    wait_until(lambda: not marks_in(pool.dir), "the bytes to go", PROMISED_S)
    wait_until(lambda: pool.total("ssd_bytes_to_wipe") == 0, "the node to say so")


def test_kept_memory_has_nothing_of_what_was_there_before(make_pool: Callable[..., Pool]) -> None:
    pool = make_pool(meta=1, nodes=0, replicas=1, memory="256MiB")
    node = pool.add_node("node", f"--memory-dir={pool.dir / 'node' / 'memory'}")
    put_marked(pool, "clear", 4)
    pool.run("clear", "clear")
    wait_until(lambda: pool.total("replicas") == 0, "the memory to be free")
    stays = put_marked(pool, "stays", 10, size=100)
    node.send_signal(signal.SIGTERM)
    node.wait()
    assert marks_in(pool.dir) == set(stays)


@pytest.mark.parametrize("layout", [{"nodes": 6}, {"nodes": 3, "replicas": 2}], ids=["pieces", "copies"])
def test_keys_are_erased_from_runs_that_are_being_read(
    make_pool: Callable[..., Pool], layout: dict[str, int]
) -> None:
    pool = make_pool(meta=1, memory="16MiB", ssd="32MiB", **layout)
    client = pool.client()
    keys = kvtarn.group_keys(kvtarn.chunk_keys(range(256 * 32)))
    prompt = {key: marked(str(n), 100 * KIB + 1) for n, key in enumerate(keys)}
    assert all(result.cached for result in client.publish(keys, prompt.values()))
    fillers = itertools.count()

    def push_to_ssd(names: set[str]) -> None:
        while not names <= marks_in(pool.dir):
            save(client, f"filler{next(fillers)}", 3 * layout["nodes"], MIB)

    push_to_ssd({str(n) for n in range(32)})
    stays = {str(n) for n in range(0, 32, 2)}
    head = {key: prompt[key] for key in keys[:16:2]}  # It is promoted, and the last run is not.
    with repeatedly(lambda: expect_all(client, head)):
        assert all(client.remove(key) for key in keys[1::2])
        wait_until(lambda: marks_in(pool.dir) <= stays, "the bytes to go", PROMISED_S)

    pool.kill("store-a")
    pool.wait_for_repair()
    push_to_ssd(stays)
    assert marks_in(pool.dir) == stays
    pool.kill("store-b")
    expect_all(client, {key: prompt[key] for key in keys[::2]})


@pytest.mark.parametrize("puts", [False, True], ids=["idle", "beside puts"])
def test_erasing_leased_runs_evicts_nothing_from_a_pool_with_room(
    make_pool: Callable[..., Pool], puts: bool
) -> None:
    pool = make_pool(meta=1, nodes=1, replicas=1, memory="128MiB")
    client = pool.client()
    save(pool.client(namespace="clear"), "key", 140, MIB)
    cold = save(client, "cold", 30, MIB)
    runs = [kvtarn.group_keys(kvtarn.chunk_keys([n] * 256 * 16)) for n in range(60)]
    for keys in runs:
        assert all(result.cached for result in client.publish(keys, [bytes(64 * KIB)] * 16))
    pool.run("clear", "clear")
    wait_until(lambda: pool.total("memory_used_bytes") < 92 * MIB, "the Clear to make room")
    assert all(client.probe(cold).found)
    small = itertools.count()

    def lease_all() -> None:
        assert client.lookup([key for keys in runs for key in keys[::2]]) == 8 * len(runs)
        if puts:
            save(client, f"small{next(small)}", 1, 16 * KIB)
        time.sleep(0.1)

    with repeatedly(lease_all), ThreadPoolExecutor(len(runs)) as threads:
        assert all(threads.map(client.remove, [key for keys in runs for key in keys[1::2]]))
        wait_until(lambda: not pool.status()["meta"][0]["counters"]["unerased_runs"], "erasure", PROMISED_S)
    assert not missing(client, cold)
