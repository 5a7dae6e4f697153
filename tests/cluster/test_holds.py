"""After a recovery of etcd, but not after a power cut, objects miss until an operator releases them."""

import shutil
import subprocess
from collections.abc import Callable

import pytest
from harness import KIB, Pool, etcd, missing, run, save, scrape
from harness.races import threads_paused

MakePool = Callable[..., Pool]


def save_on_ssd(pool: Pool) -> dict[str, bytes]:
    objects = save(pool.client(), "key", 50, 64 * KIB)
    save(pool.client(), "filler", 500, 64 * KIB)  # These push the others out of memory.
    return objects


@pytest.mark.parametrize("stop", ["power cut", "down"])
def test_intact_disks_open_whole_with_no_command(make_pool: MakePool, stop: str) -> None:
    pool = make_pool(nodes=2, memory="16MiB", ssd="128MiB")
    objects = save_on_ssd(pool)
    pool.kill(*pool.names()) if stop == "power cut" else pool.down()
    pool.up()
    assert not pool.status()["hold"]
    assert not missing(pool.client(), objects)
    assert "no hold" in pool.run("release").stdout


def test_the_tools_say_what_is_held_and_what_to_do(make_pool: MakePool) -> None:
    pool = make_pool(meta=1, nodes=2)
    client = pool.client()
    objects = save(client, "key", 10, KIB)
    key = next(iter(objects))
    pool.kill(*pool.names("etcd"))
    for name in ("etcd-a", "etcd-c"):
        shutil.rmtree(pool[name].dir / "data")
    assert "kvtarn release" in pool.run("up", "--detach").stderr

    assert missing(client, objects) == list(objects)
    assert pool.status()["held_objects"] == 10
    assert "kvtarn release" in pool.run("status", code=None).stdout
    assert "It is held" in pool.run("explain", key, code=1).stdout
    series = scrape(pool["meta-a"].http)
    assert (series["kvtarn_meta_hold"], series["kvtarn_meta_held_objects"]) == (1, 10)
    assert series['kvtarn_meta_lookup_misses_total{reason="held"}'] >= 10

    objects[key] = b"put again".ljust(KIB)
    assert client.put(key, objects[key]).value == "stored"
    assert "9 objects" in pool.run("release").stdout
    assert not missing(client, objects)
    pool.wait_healthy()


def test_a_drive_stands_in_for_every_etcd_disk(make_pool: MakePool) -> None:
    pool = make_pool(meta=1, nodes=2, memory="16MiB", ssd="128MiB")
    pool.run("quota", "chat/*", "1MiB")
    objects = save_on_ssd(pool)
    pool.down()
    for member in pool.servers("etcd"):
        shutil.rmtree(member.dir / "data")
    assert "--from-ssd" in pool.run("up", "--detach", code=3).stderr

    pool.run("up", "--detach", f"--from-ssd={pool['store-a'].dir}")
    assert missing(pool.client(), objects) == list(objects)
    pool.release()
    assert not missing(pool.client(), objects)
    assert "chat/*" in pool.run("quota").stdout


def test_recovery_from_a_drive_refuses_an_etcd_that_holds_another_pool(make_pool: MakePool) -> None:
    old, new = make_pool(meta=1, nodes=2, ssd="16MiB"), make_pool(meta=1, nodes=2)
    old.down()
    new.kill("meta-a")
    urls, drive = f"--etcd=http://{new['etcd-a'].listen}", f"--from-ssd={old['store-a'].dir}"
    assert "another pool" in run("recover", urls, drive, code=3).stderr


def test_up_on_three_old_disks_holds_the_objects_and_keeps_a_lost_quota(make_pool: MakePool) -> None:
    pool = make_pool(nodes=2)
    objects = save(pool.client(), "key", 10, KIB)
    with pool.paused(*pool.names("etcd")):
        for member in pool.servers("etcd"):
            subprocess.run(
                ["cp", "-a", "--sparse=always", member.dir / "data", member.dir / "old"], check=True
            )
    pool.run("quota", "chat/*", "1MiB", "--timeout=30s")
    outlived_etcd = {server.pid for server in pool.servers("meta")}
    with threads_paused(outlived_etcd, "kvtarn-etcd"):  # So they go on saying that they are ready.
        pool.kill(*pool.names("etcd"))
        for member in pool.servers("etcd"):
            shutil.rmtree(member.dir / "data")
            (member.dir / "old").rename(member.dir / "data")
        up = pool.start("up", "--detach")
        etcd.call(pool["etcd-a"], "kv/range", key="AA==")
        with pytest.raises(subprocess.TimeoutExpired):
            up.wait(3)
    assert up.wait() == 0
    assert not outlived_etcd & {server.pid for server in pool.servers("meta")}
    assert "chat/*" in pool.run("quota").stdout
    assert missing(pool.client(), objects) == list(objects)
    pool.release()
    assert not missing(pool.client(), objects)
