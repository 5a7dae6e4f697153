"""docs/restarts.md: a node that starts within --keep-memory keeps its memory, whatever servers it meets."""

import signal
import socket
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest
from harness import BINARY, MIB, Pool, missing, run, save, wait_until

NEXT = BINARY.parent / "tests/upgrades/kvtarn_next_protocol"
NEXT_FORMAT = BINARY.parent / "tests/upgrades/kvtarn_next_format"
NODE = "store-a"


def stopped_pool(make_pool: Callable[..., Pool], tmp_path: Path, term_s: int) -> tuple[Pool, dict]:
    """In the default folder, other tests' namesakes would load an image that is about to expire."""
    flags = [f"--keep-memory={term_s}s", f"--memory-dir={tmp_path / 'image'}"]
    pool = make_pool(meta=1, nodes=1, replicas=1, memory="32MiB", node_flag=flags)
    objects = save(pool.client(), "key", 5, MIB)
    pool.kill(NODE, number=signal.SIGTERM)
    return pool, objects


@contextmanager
def node_by_hand(program: Path, pool: Pool, address: str, log: Path) -> Iterator[subprocess.Popen]:
    flags = [f"--name={NODE}", f"--listen={pool[NODE].listen}", f"--address={address}", "--memory=32MiB"]
    flags.append(f"--memory-dir={log.parent / 'image'}")
    with log.open("w") as errors, subprocess.Popen([program, "node", *flags], stderr=errors) as node:
        try:
            yield node
        finally:
            node.send_signal(signal.SIGCONT)
            node.terminate()


def assert_serves(program: Path, pool: Pool, objects: dict, tmp_path: Path) -> None:
    """The whole pool goes over to that program."""
    (meta,) = pool.servers("meta")
    command = Path(f"/proc/{meta.pid}/cmdline").read_text().split("\0")[1:-1]
    client = pool.client(near_copies=False)  # Only the node's image may have the bytes.
    pool.kill(meta.name)
    with (
        node_by_hand(program, pool, pool.address, tmp_path / "last") as node,
        subprocess.Popen([program, *command], stderr=subprocess.DEVNULL) as server,
    ):
        try:
            wait_until(lambda: "node is serving" in (tmp_path / "last").read_text(), "the node to start")
            assert "memory is back" in (tmp_path / "last").read_text()
            wait_until(lambda: not missing(client, objects), "the objects to be read")
        finally:
            server.kill()
            node.kill()


def open_across_formats(reason: str) -> pytest.MarkDecorator:
    later = pytest.param(NEXT_FORMAT, marks=pytest.mark.xfail(strict=True, reason=reason))
    return pytest.mark.parametrize("program", [NEXT, later], ids=["same-format", "later-format"])


def test_an_image_outlasts_a_slow_greeting(make_pool: Callable[..., Pool], tmp_path: Path) -> None:
    pool, objects = stopped_pool(make_pool, tmp_path, term_s=10)
    log, table = tmp_path / "slow", tmp_path / "image/table"
    assert table.exists()
    with socket.create_server(("127.0.0.1", 0)) as silent:
        silent.settimeout(30)
        with node_by_hand(NEXT_FORMAT, pool, f"127.0.0.1:{silent.getsockname()[1]}", log) as node:
            with silent.accept()[0]:
                node.send_signal(signal.SIGSTOP)
                wait_until(lambda: not table.exists(), "the image to expire")
            node.send_signal(signal.SIGCONT)
            wait_until(lambda: "node is serving" in log.read_text(), "the node to start")
    assert_serves(NEXT_FORMAT, pool, objects, tmp_path)


def test_a_node_that_is_turned_away_renews_an_image_late_in_its_term(
    make_pool: Callable[..., Pool], tmp_path: Path
) -> None:
    term_s = 12
    pool, objects = stopped_pool(make_pool, tmp_path, term_s)
    stopped, log = time.monotonic(), tmp_path / "turned-away"
    with node_by_hand(NEXT_FORMAT, pool, pool.address, log):
        wait_until(lambda: "node is serving" in log.read_text(), "the node to start")
        time.sleep(max(0, stopped + term_s / 2 + 0.2 - time.monotonic()))
    time.sleep(max(0, stopped + term_s + 1 - time.monotonic()))
    assert_serves(NEXT_FORMAT, pool, objects, tmp_path)


@open_across_formats("early in its term, an image is left for the earlier release as it is")
def test_a_node_that_is_turned_away_early_in_the_term_gets_a_whole_term(
    make_pool: Callable[..., Pool], tmp_path: Path, program: Path
) -> None:
    term_s = 24
    pool, objects = stopped_pool(make_pool, tmp_path, term_s)
    stopped, log = time.monotonic(), tmp_path / "turned-away"
    with node_by_hand(program, pool, pool.address, log):
        wait_until(lambda: "node is serving" in log.read_text(), "the node to start")
    time.sleep(max(0, stopped + term_s + 1 - time.monotonic()))
    assert_serves(program, pool, objects, tmp_path)


@open_across_formats("it loads only once a pool accepts it, and the rebuild does not wait")
def test_a_node_loads_its_image_once_the_last_server_of_another_protocol_has_stopped(
    make_pool: Callable[..., Pool], tmp_path: Path, program: Path
) -> None:
    pool, _ = stopped_pool(make_pool, tmp_path, term_s=3600)
    log = tmp_path / "turned-away"
    with node_by_hand(program, pool, pool.address, log):
        wait_until(lambda: "node is serving" in log.read_text(), "the node to start")
        pool.kill(*pool.names("meta"))
        time.sleep(5)
        loaded = "memory is back" in log.read_text()
    run("release-memory", tmp_path / "image", code=None)
    assert loaded
