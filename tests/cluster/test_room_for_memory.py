"""A node that could not keep its memory says so before it is allowed to restart."""

import signal
import subprocess
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from harness import MIB, Pool, free_address, missing, save, wait_until

NODE = "node"


@pytest.fixture
def small_shm(tmp_path: Path) -> Iterator[Path]:
    (folder := tmp_path / "shm").mkdir()
    if subprocess.run(
        ["mount", "-t", "tmpfs", "-o", "size=8m", "tmpfs", folder], capture_output=True
    ).returncode:
        pytest.skip("needs the right to mount a tmpfs")
    yield folder
    subprocess.run(["umount", "--lazy", folder], check=True)


def test_the_gate_says_no_until_there_is_room(small_shm: Path, make_pool: Callable[..., Pool]) -> None:
    pool, listen = make_pool(meta=1, nodes=0, replicas=1), free_address()
    node = pool.add_node(NODE, f"--memory-dir={small_shm / 'memory'}", listen=listen)
    objects = save(pool.client(), "key", 20, MIB)
    wait_until(lambda: "--memory-dir is too small" in pool.run("status").stdout, "the status to say so")
    assert "could not keep its memory" in pool.run("status", "--may-restart", NODE, code=3).stdout

    subprocess.run(["mount", "-o", "remount,size=24m", small_shm], check=True)
    pool.run("status", "--may-restart", NODE, "--wait=30s")
    node.terminate()
    node.wait()
    pool.add_node(NODE, f"--memory-dir={small_shm / 'memory'}", listen=listen)
    assert not missing(pool.client(), objects)


def test_a_node_that_is_told_to_keep_no_memory_needs_no_room(
    small_shm: Path, make_pool: Callable[..., Pool]
) -> None:
    pool = make_pool(meta=1, nodes=0, replicas=1)
    pool.add_node(NODE, f"--memory-dir={small_shm / 'memory'}", "--keep-memory=0")
    save(pool.client(), "key", 20, MIB)
    pool.run("status", "--may-restart", NODE, "--wait=30s")


@pytest.mark.parametrize(
    ("flags", "kept", "awaited_s"), [([], "1h", 120), (["--keep-memory=5m"], "300s", 300)]
)
def test_by_default_the_memory_waits_longer_than_repair_does(
    make_pool: Callable[..., Pool], flags: list[str], kept: str, awaited_s: int
) -> None:
    pool = make_pool(meta=1, nodes=1, replicas=1, node_flag=flags)
    (node,) = pool.servers("node")
    save(pool.client(), "key", 1, MIB)
    pool.kill(node.name, number=signal.SIGTERM)
    assert f" for={kept} " in (node.dir / "log").read_text()
    assert awaited_s / 2 < pool.node_status(node.name)["back_within_s"] <= awaited_s
