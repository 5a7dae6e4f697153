"""The last release does not sign its memory images. This file can go once it does."""

import signal
from pathlib import Path

import pytest
from harness import KIB, missing, save
from harness.forgery import forge
from releases import NEW, OLD
from test_rolling_upgrade import replace

NODE = "store-a"


@pytest.mark.parametrize("metadata", [OLD, NEW], ids=["old metadata", "new metadata"])
def test_memory_outlives_an_upgrade_and_a_rollback_and_neither_lets_a_forger_in(make_pool, metadata):
    flags = {"token": "the-pool's-own-token", "meta": 1, "nodes": 1, "replicas": 1, "memory": "64MiB"}
    pool = make_pool(up=False, **flags)
    metadata.run("up", "--detach", "--dir", pool.dir, *(f"--{name}={value}" for name, value in flags.items()))
    client = pool.client()
    objects = save(client, "key", 1, 64 * KIB)
    for release in (OLD, NEW, OLD, NEW):
        replace(pool, NODE, release)
        assert not missing(client, objects)

    pool.kill(NODE, number=signal.SIGTERM)
    forge(Path(f"/dev/shm/kvtarn-memory-{NODE}-{pool[NODE].listen}"), "never-put", as_last_release=True)
    replace(pool, NODE, NEW)
    assert client.get("never-put") is None
