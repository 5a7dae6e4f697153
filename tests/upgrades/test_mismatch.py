"""docs/upgrades.md: a node that meets another protocol leaves memory of an earlier format untouched."""

import signal
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest
from harness import BINARY, MIB, Pool, missing, save, wait_until

LOADED = pytest.mark.xfail(strict=True, reason="an image of the node's own format is loaded at once")
NODE = "store-a"


@pytest.mark.parametrize(
    ("program", "ending"),
    [
        ("kvtarn_next_format", signal.SIGTERM),
        ("kvtarn_next_format", signal.SIGKILL),
        pytest.param("kvtarn_next_protocol", signal.SIGKILL, marks=LOADED),
    ],
)
def test_a_node_that_is_turned_away_leaves_its_image_as_it_was(
    make_pool: Callable[..., Pool], tmp_path: Path, program: str, ending: int
) -> None:
    pool = make_pool(meta=1, nodes=1, replicas=1, memory="32MiB")
    objects = save(pool.client(), "key", 5, MIB)
    listen = pool[NODE].listen
    pool.kill(NODE, number=signal.SIGTERM)
    image = Path(f"/dev/shm/kvtarn-memory-{NODE}-{listen}")
    kept = {file: file.read_bytes() for file in image.iterdir()}

    log = tmp_path / "turned-away"
    command = [
        str(BINARY.parent / "tests/upgrades" / program),
        "node",
        f"--name={NODE}",
        f"--listen={listen}",
        f"--address={pool.address}",
        "--memory=32MiB",
    ]
    with log.open("w") as errors, subprocess.Popen(command, stderr=errors) as node:
        try:
            wait_until(lambda: "protocol version" in log.read_text(), "the node to be turned away")
        finally:
            node.send_signal(ending)
    assert {file: file.read_bytes() for file in image.iterdir()} == kept

    pool.restart(NODE)
    pool.wait_healthy()
    assert not missing(pool.client(), objects)
