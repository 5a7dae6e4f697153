"""The chart's pods, run as processes. `./dev test install` runs them from the image."""

import os

import pytest
from harness import wait_until
from harness.chart import render
from harness.chart_pool import NODE, RACKS, install_upgrade_and_roll_back, new_cluster
from harness.kubernetes import Processes

pytestmark = pytest.mark.skipif(
    os.geteuid() != 0, reason="a node's pod begins by changing its folders' owner"
)


def test_a_pool_is_installed_upgraded_and_rolled_back_under_load(tmp_path):
    with new_cluster(tmp_path, Processes()) as cluster:
        install_upgrade_and_roll_back(cluster, {})


def test_a_call_that_kubernetes_drops_is_not_taken_for_an_answer(tmp_path):
    with new_cluster(tmp_path, Processes()) as cluster:
        cluster.apply(render({"node": NODE}, cluster.namespace))
        assert cluster.pods.pop("pool-roll-1").process.wait(60) == 0
        wait_until(
            lambda: all(name in cluster.log("pool-meta-0") for name in RACKS), "the nodes to join", 120
        )
        allows, drops = cluster.allows, iter(range(6))  # The Job's first call, however often curl tries it.

        def allows_or_drops(account: str, verb: str, resource: str) -> bool:
            if verb == "list" and next(drops, None) is not None:
                raise ConnectionAbortedError
            return allows(account, verb, resource)

        cluster.allows = allows_or_drops
        cluster.apply(render({"node": NODE | {"settings": {"threads": 2}}}, cluster.namespace, revision=2))
        assert cluster.pods["pool-roll-2"].process.wait(300) == 0, cluster.log("pool-roll-2")
        assert sorted(cluster.deletions) == sorted(RACKS)
