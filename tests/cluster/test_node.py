"""A storage node as a neighbour: what it takes of its host's memory and network, and how it leaves."""

import contextlib
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import MIB, SANITIZED, payload, peak_memory, raise_file_limit, save, wait_until
from harness.wire import VERSION, frame

DONATED = 256 * MIB
ALLOWED = DONATED * 1.03 + 128 * MIB
HELLO = frame(VERSION)


def wait_for_a_read(pool) -> None:
    """The pool's first lookup has been renewed, so its reader is well under way."""
    wait_until(lambda: pool.status()["meta"][0]["counters"]["lookup_hits"] > 1, "a read to be under way")


@pytest.mark.skipif(SANITIZED, reason="a sanitizer takes memory of its own")
def test_memory_stays_bounded_under_tiny_objects_and_thousands_of_connections(make_pool):
    pool = make_pool(meta=1, nodes=1, replicas=1, memory=DONATED)
    node, client = pool.servers("node")[0], pool.client()
    most_files = raise_file_limit()

    with contextlib.ExitStack() as stack:
        host, port = node.listen.split(":")
        links = []
        for _ in range(min(15_000, most_files - 500)):
            links.append(stack.enter_context(socket.create_connection((host, int(port)))))
            links[-1].sendall(HELLO)
            assert links[-1].recv(4096)
        for batch in range(200):
            keys = [f"{batch}-{i}" for i in range(1000)]
            assert {result.value for result in client.publish(keys, [b"x"] * len(keys))} == {"stored"}
        assert pool.total("memory_used_bytes") > 0.95 * DONATED
        for link in links:
            link.setblocking(False)
            with pytest.raises(BlockingIOError):
                link.recv(1)
    print(f"peak: {peak_memory(node.pid) / MIB:.0f} MiB of {ALLOWED / MIB:.0f}")
    assert peak_memory(node.pid) <= ALLOWED


@pytest.mark.without_near_copies("its repeated reads must cross the nodes' links")
def test_a_capped_node_keeps_to_its_rate_both_ways(make_pool):
    pool = make_pool(meta=1, nodes=1, replicas=1, node_flag=["--max-rate=16MiB"])
    client = pool.client()
    began = time.monotonic()
    objects = save(client, "key", 8, 4 * MIB)
    saved = time.monotonic()
    with ThreadPoolExecutor(len(objects)) as threads:
        assert list(threads.map(client.get, objects)) == list(objects.values())
    assert min(saved - began, time.monotonic() - saved) > 1.8


def test_a_stalled_reader_is_cut_off_so_that_its_space_comes_back(make_pool, tmp_path):
    pool = make_pool(meta=1, nodes=1, replicas=1, memory="256MiB", node_flag=["--max-rate=64MiB"])
    client = pool.client()
    save(client, "key", 1, 200 * MIB)
    with open(tmp_path / "out", "wb") as out:
        reader = pool.start("get", "key-0", stdout=out)
    wait_for_a_read(pool)
    reader.send_signal(signal.SIGSTOP)
    assert client.remove("key-0")
    wait_until(lambda: pool.total("memory_used_bytes") == 0, "the pins to go")
    assert 0 < pool.total("payload_bytes_sent") < 200 * MIB


@pytest.mark.without_near_copies("its read must last as long as the link takes")
def test_a_node_that_is_told_to_stop_finishes_its_transfers(make_pool):
    pool = make_pool(meta=1, nodes=1, replicas=1, node_flag=["--max-rate=1MiB"])
    client, data = pool.client(), payload("key", 2 * MIB)
    assert client.put("key", data).value == "stored"
    with ThreadPoolExecutor(1) as threads:
        result = threads.submit(client.get, "key")
        wait_for_a_read(pool)
        pool.kill(*pool.names("node"), number=signal.SIGTERM)
        assert result.result() == data
