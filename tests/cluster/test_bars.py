"""A shard keeps a bar for every Remove, in etcd too, and no node is waited for."""

import base64
import json
import shutil
import urllib.request
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from harness import KIB, MIB, Pool, free_address, missing, save, wait_until


def test_a_drive_that_is_rolled_back_past_thousands_of_removes_loses_only_what_was_removed(
    make_pool: Callable[..., Pool],
) -> None:
    pool = make_pool(nodes=0, meta=1, replicas=1, memory="16MiB", meta_flag=["--shards=1"])
    listen = free_address()

    def start() -> Any:
        return pool.add_node("only", "--ssd=256MiB", listen=listen)

    def stop() -> None:
        node.terminate()
        node.wait()

    def rebuild() -> None:
        meta = pool.names("meta")[0]
        pool.kill(meta)
        pool.restart(meta)

    node = start()
    client = pool.client()
    removed = save(client, "removed", 10, 64 * KIB)
    kept = save(client, "kept", 400, 64 * KIB)  # The last are only in memory, and all the earlier on SSD.
    # An object that moved to the SSD after its catalogue was copied would rightly be lost with the rollback.
    wait_until(lambda: pool.total("memory_used_bytes") <= 14 * MIB, "an eighth of the memory to be free")
    stop()
    catalogues = list((pool.dir / "only").glob("catalogue*"))
    (old := pool.dir / "old").mkdir()
    for file in catalogues:
        shutil.copy(file, old)
    node = start()
    pool.wait_healthy()

    assert all(client.remove(key) for key in removed)
    with ThreadPoolExecutor(32) as threads:
        assert all(threads.map(lambda i: client.remove(f"none{i}", timeout=60), range(4_700)))
    stop()
    rebuild()
    node = start()
    pool.wait_healthy()
    assert not missing(client, kept)

    stop()
    for file in (pool.dir / "only").glob("catalogue*"):
        file.unlink()
    for file in old.iterdir():
        shutil.copy(file, pool.dir / "only")
    node = start()
    pool.wait_healthy()
    assert [client.lookup([key]) for key in removed] == [0] * len(removed)
    assert not missing(client, kept)


def test_a_remove_needs_etcd_and_no_node(make_pool: Callable[..., Pool]) -> None:
    pool = make_pool(meta=3, nodes=2)
    client = pool.client(timeout=60)
    objects = save(client, "key", 3, KIB)
    with pool.paused(*pool.names("etcd")):
        assert not client.remove("key-0", timeout=4)
    assert client.remove("key-0")
    with pool.paused(*pool.names("node")):
        assert client.remove("key-1")
    pool.wait_healthy()
    assert missing(client, objects) == ["key-0", "key-1"]


def test_a_rebuild_reads_more_from_etcd_than_one_answer_holds(make_pool: Callable[..., Pool]) -> None:
    pool = make_pool(nodes=0, meta=1, replicas=1, memory="16MiB", meta_flag=["--shards=1"])
    listen = free_address()

    def etcd(path: str, request: dict[str, Any]) -> Any:
        body = json.dumps(request, default=lambda raw: base64.b64encode(raw).decode()).encode()
        with urllib.request.urlopen(
            f"http://{pool['etcd-a'].listen}/v3/kv/{path}", body, timeout=60
        ) as answer:
            return json.load(answer)

    node = pool.add_node("only", listen=listen)
    client = pool.client(timeout=30)
    objects = save(client, "key", 2, KIB)
    node.terminate()
    node.wait()
    assert client.remove("key-0")

    # These sort before the Remove's own key, and each is a record of no Remove, padded by an unknown field.
    keys = etcd("range", {"key": b"kvtarn/", "range_end": b"kvtarn0", "keys_only": True})["kvs"]
    bar = max(key for each in keys if b"/bars/" in (key := base64.b64decode(each["key"])))
    folder, padding = bar[: bar.rindex(b"/") + 1], b"\x7a\x80\x20" + bytes(4096)
    for at in range(0, 2500, 100):
        puts = [{"request_put": {"key": folder + b"!%d" % i, "value": padding}} for i in range(at, at + 100)]
        etcd("txn", {"success": puts})

    pool.kill("meta-a")
    pool.restart("meta-a")
    pool.add_node("only", listen=listen)
    pool.wait_healthy()
    assert missing(client, objects) == ["key-0"]
