"""The schedule of bench/machines, with a namespace for each machine."""

import json
import os
import subprocess
import sys
from pathlib import Path

import network
import pytest
from harness import BINARY

_HERE = Path(__file__).resolve().parent


@pytest.mark.skipif(not network.namespaces_are_allowed(firewall=True), reason="needs network namespaces")
def test_racks_behind_one_address_each_serve_a_crowd_and_the_main_job(tmp_path: Path) -> None:
    rehearse = [sys.executable, str(_HERE.parents[1] / "bench/machines/rehearse.py")]
    shape = ["--racks=3", "--nodes=2", "--crowd=6", "--seconds=8", "--timeout=15", "--load=20%"]
    run = subprocess.run(
        [*rehearse, f"--binary={BINARY}", f"--out={tmp_path}", *shape, "crowd:1", "main"],
        env=os.environ | {"PYTHONPATH": f"{os.environ['PYTHONPATH']}:{_HERE}"},
        stdout=subprocess.PIPE,
        check=False,
    )
    # With 3 the checker objects: so short a run tries too little, and a busy machine makes calls late.
    assert run.returncode in (0, 3)
    idle, crowd, main = map(json.loads, run.stdout.splitlines())
    assert idle["status"]["nodes"] == 6
    assert (crowd["bench"]["readers"], crowd["bench"]["failed_readers"]) == (6, 0)
    assert main["bench"]["setup"]["servers"] == 6
    assert main["bench"]["puts"]["stored"] > 0
    assert main["bench"]["traffic"]["link_bytes_sent"] > 0
    assert main["checker"]["calls"] > 0
    assert main["checker"]["violations"].keys() <= {"coverage", "deadline", "saved"}
    assert main["checker"]["false_answers"] == 0
    assert main["meta_packets_per_node_s"] > 0
    assert not any("turned a peer away" in log.read_text() for log in tmp_path.glob("*/nodes.log"))
