"""Release 0.2.0 notes no horizon of Removes, and erases any. That must cost its successor nothing."""

import signal
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import KIB, missing, save, wait_until
from releases import NEW, OLD


def remove_thousands(client):
    with ThreadPoolExecutor(32) as threads:
        assert all(threads.map(client.remove, (f"none{i}" for i in range(4400))))


@pytest.mark.parametrize("during_removes", [OLD, NEW], ids=["upgrade", "rollback"])
def test_a_node_keeps_what_it_held_after_thousands_of_removes(make_pool, during_removes):
    pool = make_pool(meta=1, nodes=1, replicas=1, ssd="128MiB", memory="16MiB", meta_flag=["--shards=1"])

    def move_to(release):
        release.run("restart", pool.names("node")[0], "--dir", pool.dir)
        pool.wait_healthy()

    move_to(during_removes)
    client = pool.client(timeout=60)
    objects = save(client, "key", 200, 128 * KIB)  # Some on SSD, and some only in memory.
    remove_thousands(client)
    for release in (OLD, NEW, NEW):
        move_to(release)
    assert not missing(client, objects)


def test_a_rollback_of_the_metadata_server_and_a_second_upgrade_lose_nothing(make_pool):
    pool = make_pool(meta=1, nodes=1, replicas=1, ssd="128MiB", memory="16MiB", meta_flag=["--shards=1"])
    client = pool.client(timeout=60)
    objects = save(client, "key", 200, 128 * KIB)
    remove_thousands(client)
    for role, release in (("meta", OLD), ("node", OLD), ("node", NEW), ("meta", NEW)):
        release.run("restart", pool.names(role)[0], "--dir", pool.dir)
        pool.wait_healthy()
    assert not missing(client, objects)


def test_a_shard_that_the_last_release_rebuilt_gives_new_nodes_its_horizon(make_pool):
    pool = make_pool(meta=3, nodes=1, replicas=1, ssd="128MiB", memory="16MiB", meta_flag=["--shards=1"])

    def restart_metadata_servers(release, together):
        if together:
            pool.kill(*pool.names("meta"))
        for name in pool.names("meta"):
            release.run("restart", name, "--dir", pool.dir)
            if not together:
                pool.wait_healthy()

    client = pool.client(timeout=60)
    objects = save(client, "key", 100, 64 * KIB)
    remove_thousands(client)
    restart_metadata_servers(OLD, together=True)
    pool.wait_healthy()
    restart_metadata_servers(NEW, together=False)
    (old,) = pool.names("node")
    pool.add_node("new", "--ssd=128MiB")
    pool.run("drain", old)
    pool.kill(old, number=signal.SIGTERM)
    restart_metadata_servers(NEW, together=True)
    wait_until(
        lambda: client.put("after", bytes(KIB)).value in ("stored", "exists"),
        "the rebuild to end",
        timeout=120,
    )
    assert not missing(client, objects)


def test_a_drive_of_the_last_release_that_is_put_back_later_brings_no_removed_object_back(make_pool, request):
    pool = make_pool(meta=1, nodes=1, replicas=1, ssd="128MiB", memory="16MiB", meta_flag=["--shards=1"])
    node, shelf = pool.servers("node")[0], pool.dir / "shelf"

    def move_drive(source, target):
        pool.kill(node.name, number=signal.SIGTERM)
        for pattern in ("catalogue*", "segment*"):
            for file in list(target.glob(pattern)):
                file.unlink()
            for file in list(source.glob(pattern)):
                file.rename(target / file.name)
        pool.restart(node.name)
        pool.wait_healthy()

    OLD.run("restart", node.name, "--dir", pool.dir)
    pool.wait_healthy()
    client = pool.client(timeout=60)
    removed = save(client, "removed", 10, 64 * KIB)
    save(client, "filler", 400, 64 * KIB)
    shelf.mkdir()
    move_drive(node.dir, shelf)
    assert all(client.remove(key) for key in removed)
    remove_thousands(client)
    move_drive(shelf, node.dir)
    request.applymarker(pytest.mark.xfail(reason="an open bug: a drive with no horizon is taken on trust"))
    assert missing(client, removed) == list(removed)
