"""What has been removed, cleared or has expired leaves the nodes' files."""

import signal
from collections.abc import Callable

import kvtarn
from harness import KIB, MIB, Pool, missing, save, wait_until
from harness.marks import marked, marks_in

MakePool = Callable[..., Pool]
PROMISED_S = 30


def put_marked(pool: Pool, namespace: str, count: int, size: int = 256 * KIB) -> dict[str, bytes]:
    client = pool.client(namespace=namespace)
    objects = {f"{namespace}{n}": marked(f"{namespace}{n}", size) for n in range(count)}
    assert all(client.put(key, data).cached for key, data in objects.items())
    return objects


def test_a_remove_a_clear_and_an_age_erase_their_objects_and_no_others(make_pool: MakePool) -> None:
    pool = make_pool(meta=1, nodes=4, memory="8MiB", ssd="32MiB")
    stored = {name: put_marked(pool, name, 10, MIB) for name in ("gone", "clear", "old", "stays")}
    save(pool.client(), "filler", 32, MIB)
    wait_until(lambda: len(marks_in(pool.dir)) == 40, "every object to reach a drive")

    remover = pool.client(namespace="gone")
    assert all(remover.remove(key) for key in stored["gone"])
    pool.run("clear", "clear")
    pool.run("max-age", "old", "1s")
    wait_until(lambda: marks_in(pool.dir) == set(stored["stays"]), "the bytes to go", PROMISED_S)
    assert not missing(pool.client(namespace="stays"), stored["stays"])
    assert pool.total("damaged_replicas") == 0


def test_a_removed_member_of_a_run_is_erased_and_its_neighbours_outlive_a_kill(make_pool: MakePool) -> None:
    pool = make_pool(meta=1, nodes=1, replicas=1, memory="8MiB", ssd="64MiB")
    client = pool.client()
    keys = kvtarn.group_keys(kvtarn.chunk_keys(range(256 * 4)))
    run = {key: marked(str(n), 700 * KIB + 16) for n, key in enumerate(keys)}  # They share sectors.
    assert all(result.cached for result in client.publish(keys, list(run.values())))
    save(client, "filler", 16, MIB)
    wait_until(lambda: marks_in(pool.dir) == set("0123"), "the run to reach the drive")

    assert client.remove(keys[1])
    wait_until(lambda: marks_in(pool.dir) == set("023"), "one member to go", PROMISED_S)
    assert client.remove(keys[2])
    wait_until(lambda: marks_in(pool.dir) == set("03"), "another to go", PROMISED_S)
    pool.kill("store-a")
    pool.restart("store-a")
    pool.wait_healthy()
    wait_until(lambda: pool.total("unchecked_replicas") == 0, "the drive to be read back")
    assert [client.get(key) for key in keys] == [run[keys[0]], None, None, run[keys[3]]]
    assert pool.total("damaged_replicas") == 0


def test_a_kill_does_not_make_a_node_forget_what_it_has_yet_to_erase(make_pool: MakePool) -> None:
    pool = make_pool(meta=1, nodes=1, replicas=1, memory="8MiB", ssd="32MiB")
    wait_until(lambda: pool.total("ssd_unwiped_bytes") == 0, "the wipe that follows a start")
    put_marked(pool, "clear", 80)
    pool.run("clear", "clear")
    wait_until(lambda: pool.total("replicas") == 0, "the rows to be deleted")
    pool.kill("store-a")
    assert marks_in(pool.dir)
    pool.restart("store-a")
    wait_until(lambda: not marks_in(pool.dir), "the bytes to go", PROMISED_S)
    wait_until(lambda: pool.total("ssd_unwiped_bytes") == 0, "the node to say so")


def test_kept_memory_has_nothing_of_what_was_there_before(make_pool: MakePool) -> None:
    pool = make_pool(meta=1, nodes=0, replicas=1, memory="256MiB")
    node = pool.add_node("node", f"--memory-dir={pool.dir / 'node' / 'memory'}")
    put_marked(pool, "clear", 4)
    pool.run("clear", "clear")
    wait_until(lambda: pool.total("replicas") == 0, "the memory to be free")
    stays = put_marked(pool, "stays", 10, size=100)
    node.send_signal(signal.SIGTERM)
    node.wait()
    assert marks_in(pool.dir) == set(stays)
