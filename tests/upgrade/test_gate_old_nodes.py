"""The restart gate with new metadata servers and the last release's nodes, as in every upgrade's roll."""

import os
import subprocess

import pytest
from releases import NEW

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="the scripts of tests/bugs need root")


class BugShows(Exception):
    """The script's verdict. One that breaks has shown nothing."""


def run_with_old_nodes(*script: str) -> str:
    command = ["tests/bugs/one", "../upgrade/gate_old_nodes", *script]
    ran = subprocess.run(command, cwd=NEW.tree, stdin=subprocess.DEVNULL, capture_output=True, text=True)
    if ran.returncode == 1 and "DEFECT: " in ran.stdout:
        raise BugShows(ran.stdout)
    assert ran.returncode == 0, ran.stdout + ran.stderr
    return ran.stdout


def test_it_says_no_just_after_another_node_has_failed():
    run_with_old_nodes("gate_at_once")


def test_it_says_no_while_another_nodes_idle_ssd_hangs():
    run_with_old_nodes("gate_hung_ssd", "idle")


def test_it_says_yes_while_every_ssd_answers():
    assert "the gate said yes" in run_with_old_nodes("gate_hung_ssd", "idle", "control")
