"""The last release's client knows nothing of quotas or stamps. This file can go once it does."""

import os
import subprocess
import sys

import pytest
from harness import MIB, missing, save
from releases import NEW, OLD
from test_rolling_upgrade import replace

PUBLISH = """
import kvtarn, os, sys
client = kvtarn.Client(sys.argv[1], "chat/model", token=os.environ["TOKEN"], timeout=60)
results = client.publish([f"k{i}" for i in range(48)], [b"x" * (1 << 20)] * 48)
assert set(results) == {kvtarn.PutResult.STORED}, results
"""


@pytest.mark.parametrize("old_nodes", [0, 2])
def test_its_slow_publish_of_more_than_the_quota_is_all_stored(make_pool, old_nodes):
    """At this rate most tickets are over a second old when they are used."""
    pool = make_pool(nodes=6, memory="16MiB", token="the-pool's-own-token", node_flag=["--max-rate=2MiB"])
    for name in pool.names("node")[:old_nodes]:
        replace(pool, name, OLD)
    NEW.run("quota", "chat/*", "30MiB", "--dir", pool.dir)
    kept = save(neighbour := pool.client(namespace="search/model"), "kept", 4, MIB)

    environment = os.environ | {"PYTHONPATH": str(OLD.python_path), "TOKEN": pool.token("--write=chat/*")}
    subprocess.run([sys.executable, "-c", PUBLISH, pool.address], env=environment, check=True, timeout=120)
    assert not missing(neighbour, kept)
    assert sum(server["counters"]["claims_granted"] for server in pool.status()["meta"]) == 4 + 48
