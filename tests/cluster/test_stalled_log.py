"""Whoever reads a process's standard error stops, as a container's log driver may."""

import contextlib
import os
import subprocess
import sys
from collections.abc import Callable, Iterator

import pytest
from harness import KIB, Pool, free_address, missing, save, start, wait_until
from harness.wire import VERSION, Line, connect, field, frame

REJECTED_CLIENT = """
import kvtarn, sys
client = kvtarn.Client(sys.argv[1], token="not-the-token-of-this-pool", timeout=30)
for _ in range(2):
    try:
        client.get("key")
    except kvtarn.Rejected:
        print("rejected")
"""


@pytest.fixture
def full_pipe() -> Iterator[tuple[int, int]]:
    reader, writer = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
    with contextlib.suppress(BlockingIOError):
        while True:
            os.write(writer, b"\n" * 4096)
    os.set_blocking(writer, True)
    yield reader, writer
    os.close(reader)
    os.close(writer)


@contextlib.contextmanager
def second_node(pool: Pool, log: int) -> Iterator[subprocess.Popen[str]]:
    flags = ["--name=unread", "--memory=64MiB", "--keep-memory=0", "--listen", free_address()]
    node = start("node", *flags, "--address", pool.address, stderr=log)
    try:
        wait_until(lambda: sum(one["up"] for one in pool.status()["nodes"]) == 2, "the node to join")
        pool.wait_healthy()
        yield node
    finally:
        node.kill()
        node.communicate()


def test_a_server_serves_and_stops(make_pool: Callable[..., Pool], full_pipe: tuple[int, int]) -> None:
    pool = make_pool(meta=1, nodes=1)
    with second_node(pool, full_pipe[1]) as node:
        client = pool.client(replicas=2)
        saved = save(client, "key", 20, 64 * KIB)
        pool.kill("store-a")
        assert not missing(client, saved)
        node.terminate()
        assert node.wait(60) == 0


def test_a_metadata_server_leads(make_pool: Callable[..., Pool], full_pipe: tuple[int, int]) -> None:
    pool = make_pool(meta=1, nodes=2)
    saved = save(client := pool.client(), "key", 200, KIB)
    etcd = ",".join(f"http://{member.listen}" for member in pool.servers("etcd"))
    with start(
        "meta", "--name=unread", "--listen", free_address(), "--etcd", etcd, stderr=full_pipe[1]
    ) as server:
        try:
            wait_until(lambda: sum(one["leads"] > 0 for one in pool.status()["meta"]) == 2, "it to lead")
            pool.wait_healthy()
            assert not missing(client, saved)
        finally:
            server.kill()


def test_a_librarys_complaint_holds_up_no_server(
    make_pool: Callable[..., Pool], full_pipe: tuple[int, int]
) -> None:
    """Protobuf itself logs a string that is not UTF-8."""
    pool = make_pool(meta=1, nodes=1)
    with second_node(pool, full_pipe[1]):
        with Line.over(connect(pool.node_status("unread")["address"])) as line:
            line.send_bytes(frame(VERSION + field(6, "é".encode("latin-1"))))
            assert b"protocol" in line.receive_rest()
        assert pool.node_status("unread")["up"]


def test_a_reader_that_resumes_gets_the_lines(
    make_pool: Callable[..., Pool], full_pipe: tuple[int, int]
) -> None:
    reader, writer = full_pipe
    log = bytearray()

    def has_a_line() -> bool:
        with contextlib.suppress(BlockingIOError):
            log.extend(os.read(reader, 1 << 16))
        return b"unread" in log

    with second_node(make_pool(meta=1, nodes=1), writer):
        wait_until(has_a_line, "the line with which the node began")


def test_a_clients_calls_end(make_pool: Callable[..., Pool], full_pipe: tuple[int, int]) -> None:
    pool = make_pool(meta=1, nodes=1, token="the-token-of-this-pool")
    command = [sys.executable, "-c", REJECTED_CLIENT, pool.address]
    assert "level=" in subprocess.run(command, capture_output=True, text=True, check=True).stderr
    said = subprocess.check_output(command, stderr=full_pipe[1], text=True, timeout=90)
    assert said.split() == ["rejected"] * 2
