"""A node is retired while the pool is rolled back."""

import base64
import time

import pytest
from harness import wait_until
from harness.etcd import call
from releases import NEW, OLD
from test_rolling_upgrade import replace


def test_a_node_that_was_retired_under_the_last_release_stays_retired(make_pool, request):
    pool = make_pool(meta=1, nodes=2, replicas=1, meta_flag=["--shards=1"])
    leaver = pool.add_node("leaver")

    def noted():
        everything = call(pool["etcd-a"], "kv/range", key="AA==", range_end="AA==")["kvs"]
        return any(base64.b64decode(kv["key"]).endswith(b"/nodes/leaver") for kv in everything)

    def listed():
        return [node for node in pool.status()["nodes"] if node["name"] == "leaver"]

    wait_until(noted, "the node to be noted in etcd")
    replace(pool, "meta-a", OLD)
    wait_until(listed, "the last release to hear the node")
    leaver.kill()
    wait_until(lambda: not listed()[0]["up"], "the death to be noticed")
    OLD.run("retire", "leaver", "--dead", f"--address={pool.address}")
    assert not listed()

    NEW.run("restart", "meta-a", "--dir", pool.dir)
    time.sleep(5)
    came_back = listed()
    if came_back:
        NEW.run("retire", "leaver", "--dead", f"--address={pool.address}")
        assert not listed()
    request.applymarker(pytest.mark.xfail(reason="an open bug: 0.2.0 leaves the node in etcd's list"))
    assert not came_back
