"""The chart's pods, run as processes. `./dev test install` runs them from the image."""

import os

import pytest
from harness.chart_pool import install_upgrade_and_roll_back, new_cluster
from harness.kubernetes import Processes


@pytest.mark.skipif(os.geteuid() != 0, reason="a node's pod begins by changing its folders' owner")
def test_a_pool_is_installed_upgraded_and_rolled_back_under_load(tmp_path):
    with new_cluster(tmp_path, Processes()) as cluster:
        install_upgrade_and_roll_back(cluster, {})
