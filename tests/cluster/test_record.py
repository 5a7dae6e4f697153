"""The pool's record in a real etcd: its pages, faults that lose none of it, and records that are refused."""

import base64
import subprocess
from collections.abc import Callable

from harness import KIB, missing, save, start, wait_until
from harness.etcd import call
from harness.pool import Pool


def encoded(text: bytes) -> str:
    return base64.b64encode(text).decode()


POOL_KEY = encoded(b"kvtarn/pool")


def count_pages(pool: Pool) -> int:
    pages = dict(key=encoded(b"kvtarn/pool/"), range_end=encoded(b"kvtarn/pool0"))
    return int(call(pool["etcd-a"], "kv/range", count_only=True, **pages).get("count", 0))


def test_a_record_keeps_its_clears_as_it_grows_into_pages_and_shrinks(make_pool: Callable[..., Pool]) -> None:
    pool = make_pool(meta=1, nodes=2)
    tenant = "t" * 200
    cleared, kept = pool.client(namespace="cleared", timeout=30), pool.client(namespace="kept", timeout=30)
    gone, staying = save(cleared, "k", 5, KIB), save(kept, "k", 5, KIB)
    with pool.paused("store-a", "store-b"):  # So they keep the objects, and only the record takes them.
        assert cleared.clear()
        for i in range(50):
            with pool.client(namespace=f"{tenant}/{i}", threads=1) as client:
                assert client.clear()
        assert count_pages(pool) > 10
        pool.kill("meta-a")
        pool.restart("meta-a")
        pool.run("clear", f"{tenant}/*", "--timeout=60s")
        assert count_pages(pool) == 0
    wait_until(lambda: not pool.status()["problems"], "a healthy pool")
    assert len(missing(cleared, gone)) == len(gone) and not missing(kept, staying)


def test_elections_pauses_and_a_power_cut_hold_nothing(make_pool: Callable[..., Pool]) -> None:
    pool = make_pool(meta=3, nodes=2)
    client, other = pool.client(timeout=60), pool.client(namespace="other", timeout=60)
    objects = save(client, "k", 20, KIB)
    names = [server.name for role in ("etcd", "meta") for server in pool.servers(role)]
    for name in names:
        with pool.paused(name):
            assert other.clear() and other.remove(name)
        assert other.clear() and other.remove(name)
    pool.kill(*names)
    pool.run("up", "--detach")
    wait_until(lambda: not pool.status()["problems"], "a healthy pool")
    assert not pool.status()["hold"] and not missing(client, objects)


def test_a_record_of_the_first_release_is_refused_by_name_and_left_alone(
    make_pool: Callable[..., Pool],
) -> None:
    pool = make_pool(meta=1, nodes=1, replicas=1)
    etcd, listen = pool["etcd-a"], pool["meta-a"].listen
    pool.kill("meta-a")
    # An id, version 5, one shard, and one namespace with a random generation.
    record = encoded(
        b"\x09pool id!" + b"\x10\x05" + b"\x2a\x02\x08\x01" + b"\x32\x12\x09name id!\x11randomly"
    )
    call(etcd, "kv/put", key=POOL_KEY, value=record)
    for command in (["meta", "--name=meta-a", f"--listen={listen}"], ["recover"]):
        process = start(*command, f"--etcd={etcd.listen}", stderr=subprocess.PIPE)
        assert "release 0.1.0" in str(process.communicate(timeout=60)[1]) and process.returncode != 0
    assert call(etcd, "kv/range", key=POOL_KEY)["kvs"][0]["value"] == record
