"""The standard runs, made tiny, give every figure that they name. What they measure is never asserted."""

import os
import subprocess
import sys

import pytest
from harness.program import TREE

TINY_RATE = [
    "--nodes=2",
    "--memory=64MB",
    "--chunks=4",
    "--chunk-bytes=1MB",
    "--clients=2",
    "--seconds=200ms",
]


def measure(*words: str) -> dict[str, str]:
    environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
    ran = subprocess.run(
        [sys.executable, TREE / "bench/runs/standard.py", *words],
        env=environment,
        capture_output=True,
        text=True,
    )
    assert ran.returncode == 0, ran.stdout + ran.stderr
    pairs = (figure.rpartition(" ") for figure in ran.stdout.strip().partition(": ")[2].split("; "))
    return {label: value for label, _, value in pairs}


@pytest.mark.parametrize(("run", "case"), [("fast", "restore-2ms"), ("shared", "publish")])
def test_a_rate_stands_beside_that_of_plain_streams(run: str, case: str) -> None:
    figures = measure(run, f"--cases={case}", *TINY_RATE)
    assert float(figures["Gbit/s"]) > 0 and "share of streams" in figures
    assert figures["wrong"] == figures["failed"] == "0"


def test_the_main_job_stands_beside_a_perfect_link() -> None:
    figures = measure("narrow", "--nodes=4", "--scale=0.02", "--seconds=6", "--timeout=60", "--seed=1")
    assert float(figures["mean over perfect"]) > 0 and float(figures["short slowdown p99"]) > 0
    assert figures["wrong"] == "0"


@pytest.mark.parametrize("store", ["kvtarn", "sockets"])
def test_racks_behind_uplinks_stand_beside_plain_sockets(store: str) -> None:
    tiny = ["--servers=8", "--racks=4", "--uplink-mbit=20", "--chunk-bytes=65536", "--seconds=2", "--seed=1"]
    figures = measure("racks", "--cases=0.7-20ms", f"--stores={store}", *tiny)
    assert float(figures["offered"]) > 0 and "goodput" in figures
    assert figures["wrong"] == "0"
