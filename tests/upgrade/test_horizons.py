"""Release 0.2.0 notes no horizon of Removes, and erases any. That must cost its successor nothing."""

import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import KIB, missing, payload, save, wait_until
from releases import NEW, OLD
from ssd import on_ssd


def small_pool(make_pool):
    return make_pool(meta=1, nodes=1, replicas=1, ssd="128MiB", memory="16MiB", meta_flag=["--shards=1"])


def await_node(pool):
    def attached():
        return any(node["up"] and not node["unattached_shards"] for node in pool.status()["nodes"])

    wait_until(attached, "the node to attach", timeout=60)


def power_cut(pool, meanwhile=lambda: None):
    names = pool.names("meta") + pool.names("node")
    pool.kill(*names)
    meanwhile()
    for name in names:
        pool.restart(name)
    await_node(pool)


def remove_thousands(client):
    with ThreadPoolExecutor(32) as threads:
        assert all(threads.map(client.remove, (f"none{i}" for i in range(4400))))


@pytest.mark.parametrize("during_removes", [OLD, NEW], ids=["upgrade", "rollback"])
def test_a_node_keeps_what_it_held_after_thousands_of_removes(make_pool, during_removes):
    pool = small_pool(make_pool)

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
    pool = small_pool(make_pool)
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


@pytest.mark.parametrize("rolled_back", [["node"], ["meta", "node"]], ids=["node", "pool"])
def test_an_upgrade_in_a_power_cut_loses_nothing_on_ssd(make_pool, rolled_back):
    pool = small_pool(make_pool)
    client = pool.client(timeout=60)
    objects = on_ssd(pool, client, "key", 10, 64 * KIB, fillers=400)
    remove_thousands(client)
    for role in rolled_back:
        OLD.run("restart", pool.names(role)[0], "--dir", pool.dir)
        await_node(pool)
    if "meta" not in rolled_back:
        assert client.remove("one more")  # So etcd has heard of the rollback.
    power_cut(pool)
    assert not missing(client, objects)


@pytest.mark.parametrize("then", ["rebuild", "given up"])
def test_a_node_that_is_still_asking_about_its_undated_replicas_loses_none(make_pool, then):
    """A Remove during its restart makes it ask about each, which takes over 20 s for this many."""
    pool = make_pool(meta=1, nodes=1, replicas=1, memory="512MiB", meta_flag=["--shards=1"])
    (node,) = pool.names("node")
    OLD.run("restart", node, "--dir", pool.dir)
    pool.wait_healthy()
    client = pool.client(timeout=60)
    objects = {f"key{i}": payload(f"key{i}", KIB) for i in range(30_000)}
    with ThreadPoolExecutor(32) as threads:
        assert {result.value for result in threads.map(client.put, objects, objects.values())} == {"stored"}
    remove_thousands(client)
    if then == "given up":  # A server that hears under half its nodes gives none up.
        pool.add_node("b")
        pool.add_node("c")
    pool.kill(node, number=signal.SIGTERM)
    assert client.remove("key0")
    NEW.run("restart", node, "--dir", pool.dir)
    pool.wait_healthy()
    time.sleep(1)  # For heartbeats.
    if then == "rebuild":
        pool.restart(pool.names("meta")[0])
    else:
        with pool.paused(node):
            wait_until(lambda: pool.status()["objects"] == 0, "the node to be given up", timeout=120)
    wait_until(lambda: pool.status()["objects"] >= len(objects) - 1, "every object to be listed", timeout=60)
    pool.wait_healthy()
    assert missing(client, dict(list(objects.items())[::10])) == ["key0"]


@pytest.mark.skipif(os.geteuid() != 0, reason="it mounts a drive")
@pytest.mark.parametrize("then", ["given-up", "rebuild"])
def test_a_drive_that_is_too_full_to_note_its_horizons_loses_nothing(then):
    command = ["tests/bugs/one", "../upgrade/full_drive", then]
    ran = subprocess.run(command, cwd=NEW.tree, stdin=subprocess.DEVNULL, capture_output=True, text=True)
    assert ran.returncode == 0, ran.stdout + ran.stderr


@pytest.mark.skipif(os.geteuid() != 0, reason="it mounts a drive")
@pytest.mark.parametrize("case", ["plain", "kill", "removed", "forgotten", "failed-earlier", "rebuild"])
def test_a_drive_that_does_not_open_at_its_upgrade_loses_nothing_and_brings_nothing_back(request, case):
    command = ["tests/bugs/one", "../upgrade/unopened_drive", case]
    ran = subprocess.run(command, cwd=NEW.tree, stdin=subprocess.DEVNULL, capture_output=True, text=True)
    assert ran.returncode in (0, 1), ran.stdout + ran.stderr
    if case == "rebuild":
        request.applymarker(
            pytest.mark.xfail(reason="an open bug: the drive is taken for a stray", strict=True)
        )
    assert ran.returncode == 0, ran.stdout


@pytest.mark.skipif(os.geteuid() != 0, reason="it makes namespaces")
def test_a_failed_drive_does_not_prolong_the_trust_in_drives_of_the_last_release():
    command = ["tests/bugs/one", "../upgrade/failed_drive_prolongs_trust"]
    ran = subprocess.run(command, cwd=NEW.tree, stdin=subprocess.DEVNULL, capture_output=True, text=True)
    assert ran.returncode == 0, ran.stdout + ran.stderr


@pytest.mark.parametrize("removed", [False, True], ids=["loses nothing", "brings nothing back"])
def test_a_node_that_is_down_while_the_only_metadata_server_is_upgraded(
    make_pool, request, monkeypatch, removed
):
    """The two cases leave the same drives and the same etcd, since a Remove of 0.2.0 writes to neither."""
    with monkeypatch.context() as meanwhile:
        meanwhile.setattr("harness.program.BINARY", OLD.program)
        pool = make_pool(meta=1, nodes=3, replicas=1, memory="16MiB", ssd="128MiB", meta_flag=["--shards=1"])

    def await_nodes(count):
        wait_until(
            lambda: (
                sum(node["up"] and not node["unattached_shards"] for node in pool.status()["nodes"]) == count
            ),
            f"{count} nodes",
        )

    client = pool.client(timeout=60)
    objects = save(client, "key", 100, 64 * KIB)
    save(client, "filler", 1200, 64 * KIB)
    pool.kill("store-c")
    if removed:
        assert all(client.remove(key) for key in objects)
    for name in ("meta-a", "store-a", "store-b"):
        pool.restart(name)
        await_nodes(2)
    time.sleep(15)  # For the rebuild.
    remove_thousands(client)
    pool.restart("store-c")
    await_nodes(3)
    if not removed:
        request.applymarker(pytest.mark.xfail(reason="an open bug: the server has never heard of that node"))
    assert missing(client, objects) == (list(objects) if removed else [])


def upgraded_after_a_node_was_given_up(make_pool, monkeypatch, meanwhile=lambda client, objects: None):
    """Three metadata servers are upgraded one by one, without store-c, which has some of the objects."""
    with monkeypatch.context() as patch:
        patch.setattr("harness.program.BINARY", OLD.program)
        pool = make_pool(meta=3, nodes=3, replicas=1, memory="16MiB", ssd="128MiB", meta_flag=["--shards=1"])
    client = pool.client(timeout=60)
    objects = save(client, "key", 100, 64 * KIB)
    save(client, "filler", 1200, 64 * KIB)
    pool.kill("store-c")
    wait_until(lambda: pool.status()["objects"] < 1100, "store-c to be given up", timeout=120)
    meanwhile(client, objects)
    for name in pool.names("meta"):
        NEW.run("status", f"--may-restart={name}", "--wait=60s", "--dir", pool.dir)
        pool.restart(name)
    time.sleep(2)  # Every server has a copy of the shard while it still hears a node of the last release.
    for name in ("store-a", "store-b"):
        pool.restart(name)
    await_attached(pool, 2)
    return pool, client, objects


def await_attached(pool, count):
    def attached():
        return sum(node["up"] and not node["unattached_shards"] for node in pool.status()["nodes"])

    wait_until(lambda: attached() == count, f"{count} nodes", timeout=60)


@pytest.mark.parametrize("removed", [False, True], ids=["loses nothing", "brings nothing back"])
def test_a_node_that_was_given_up_before_three_metadata_servers_were_upgraded(
    make_pool, request, monkeypatch, removed
):
    """As with one server, the two cases leave the same behind: the shard's log lacks the Removes too."""

    def remove(client, objects):
        assert not removed or all(client.remove(key) for key in objects)

    pool, client, objects = upgraded_after_a_node_was_given_up(make_pool, monkeypatch, remove)
    remove_thousands(client)
    pool.restart("store-c")
    await_attached(pool, 3)
    if not removed:
        request.applymarker(pytest.mark.xfail(reason="an open bug: no server has heard of that node"))
    assert missing(client, objects) == (list(objects) if removed else [])


def test_a_failover_just_after_an_upgrade_brings_nothing_back(make_pool, monkeypatch):
    def remove(client, objects):
        assert all(client.remove(key) for key in objects)

    pool, client, objects = upgraded_after_a_node_was_given_up(make_pool, monkeypatch, remove)
    remove_thousands(client)
    with pool.paused(pool.busiest_leader()):
        time.sleep(1)
    pool.restart("store-c")
    await_attached(pool, 3)
    assert missing(client, objects) == list(objects)


def test_no_remove_is_confirmed_without_etcd_and_a_node_that_the_last_release_gave_up(make_pool, monkeypatch):
    pool, client, objects = upgraded_after_a_node_was_given_up(make_pool, monkeypatch)
    assert client.remove("with etcd")
    with pool.paused(*pool.names("etcd")), ThreadPoolExecutor(10) as threads:
        assert not any(threads.map(lambda key: client.remove(key, timeout=15), list(objects)[:10]))
    assert client.remove("with etcd again")


def test_a_rollback_and_an_upgrade_in_a_power_cut_lose_nothing_while_etcd_is_down(make_pool, request):
    pool = make_pool(meta=3, nodes=1, replicas=1, ssd="128MiB", memory="16MiB", meta_flag=["--shards=1"])
    client = pool.client(timeout=60)
    objects = on_ssd(pool, client, "key", 10, 64 * KIB, fillers=400)
    remove_thousands(client)
    (node,) = pool.names("node")
    pool.kill(*pool.names("etcd"))
    OLD.run("restart", node, "--dir", pool.dir)
    await_node(pool)
    pool.kill(*pool.names("meta"), node)
    pool.up()
    await_node(pool)
    request.applymarker(pytest.mark.xfail(reason="an open bug: nothing has recorded the rollback"))
    assert not missing(client, objects)


@pytest.mark.parametrize("when", ["restart", "power cut", "power cut in an upgrade"])
def test_a_drive_of_the_last_release_that_is_put_back_later_brings_no_removed_object_back(
    make_pool, request, when
):
    pool = small_pool(make_pool)
    node, shelf = pool.servers("node")[0], pool.dir / "shelf"

    def move_drive(source, target):
        for pattern in ("catalogue*", "segment*"):
            for file in list(target.glob(pattern)):
                file.unlink()
            for file in list(source.glob(pattern)):
                file.rename(target / file.name)

    def restart_node(release, source, target):
        pool.kill(node.name, number=signal.SIGTERM)
        move_drive(source, target)
        release.run("restart", node.name, "--dir", pool.dir)
        pool.wait_healthy()

    OLD.run("restart", node.name, "--dir", pool.dir)
    pool.wait_healthy()
    client = pool.client(timeout=60)
    removed = on_ssd(pool, client, "removed", 10, 64 * KIB, fillers=400)
    shelf.mkdir()
    restart_node(OLD if "upgrade" in when else NEW, node.dir, shelf)
    assert all(client.remove(key) for key in removed)
    remove_thousands(client)
    if when == "restart":
        restart_node(NEW, shelf, node.dir)
    else:
        power_cut(pool, lambda: move_drive(shelf, node.dir))
    if "upgrade" in when:
        request.applymarker(pytest.mark.xfail(reason="an open bug: nothing tells this from an upgrade"))
    assert missing(client, removed) == list(removed)
