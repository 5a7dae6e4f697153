"""Release 0.2.0 notes no horizon of Removes, and erases any. That must cost its successor nothing."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import KIB, missing, save
from releases import NEW, OLD


@pytest.mark.parametrize("during_removes", [OLD, NEW], ids=["upgrade", "rollback"])
def test_a_node_keeps_what_it_held_after_thousands_of_removes(make_pool, during_removes):
    pool = make_pool(meta=1, nodes=1, replicas=1, ssd="128MiB", memory="16MiB", meta_flag=["--shards=1"])

    def move_to(release):
        release.run("restart", pool.names("node")[0], "--dir", pool.dir)
        pool.wait_healthy()

    move_to(during_removes)
    client = pool.client(timeout=60)
    objects = save(client, "key", 200, 128 * KIB)  # Some on SSD, and some only in memory.
    with ThreadPoolExecutor(32) as threads:
        assert all(threads.map(client.remove, (f"none{i}" for i in range(4400))))
    for release in (OLD, NEW, NEW):
        move_to(release)
    assert not missing(client, objects)
