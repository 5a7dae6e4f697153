"""A shard forgets its oldest Removes. That must cost a node nothing, unless it has missed them."""

import shutil
from concurrent.futures import ThreadPoolExecutor

from harness import KIB, free_address, missing, save


def test_only_a_drive_that_is_behind_loses_what_it_held(make_pool):
    pool = make_pool(nodes=0, meta=1, replicas=1, memory="16MiB", meta_flag=["--shards=1"])
    listen = free_address()

    def start():
        return pool.add_node("only", "--ssd=256MiB", listen=listen)

    def stop():
        node.terminate()
        node.wait()

    def rebuild():
        meta = pool.names("meta")[0]
        pool.kill(meta)
        pool.restart(meta)

    node = start()
    client = pool.client()
    removed = save(client, "removed", 10, 64 * KIB)
    kept = save(client, "kept", 400, 64 * KIB)  # The last are only in memory, and all the earlier on SSD.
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
