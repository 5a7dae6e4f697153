"""A peer with no credential cannot take the time of the threads that serve the others.

./dev measure strangers times lookups under the same attacks.
"""

import contextlib
import resource
from collections import Counter
from pathlib import Path

import pytest
from harness import KIB, Pool, free_address, missing, raise_file_limit, save
from harness.stranger import connect, replay_hello, stranger
from harness.wire import VERSION, frame

TOKEN = "the-pool-token-of-these-tests"


@pytest.fixture
def pool(make_pool) -> Pool:
    return make_pool(meta=1, nodes=1, tls=True, token=TOKEN)


def ticks_by_thread(pid: int) -> Counter:
    ticks = Counter()
    for stat in Path(f"/proc/{pid}/task").glob("*/stat"):
        with contextlib.suppress(OSError):
            name, _, fields = stat.read_text().partition("(")[2].rpartition(")")
            ticks[name] += sum(map(int, fields.split()[11:13]))
    return ticks


def test_one_key_update_is_taken_and_a_stream_of_them_is_not(pool):
    for server in pool.own_servers():
        for address, request in [(server.listen, frame(VERSION)), (server.http, b"GET / HTTP/1.1\r\n\r\n")]:
            for updates in (1, 1000):
                with stranger(address) as peer:
                    assert peer.shake_hands()
                    peer.update_keys(updates)
                    peer.write(request)
                    peer.flush()
                    assert bool(peer.read()) == (updates == 1), (address, updates)


def test_a_stranger_cannot_choose_a_costly_key_exchange(pool):
    for address in [address for server in pool.own_servers() for address in (server.listen, server.http)]:
        for group, taken in [("X25519", True), ("P-256", True), ("ffdhe8192", False), ("P-521", False)]:
            with stranger(address, group) as peer:
                assert peer.shake_hands() == taken, (address, group)


def test_a_flood_of_handshakes_falls_on_threads_that_serve_nobody_else(pool):
    raise_file_limit()
    for server in pool.own_servers():
        before = ticks_by_thread(server.pid)
        for _ in range(10):
            replay_hello(server.listen, "P-256", 300)
        spent = ticks_by_thread(server.pid) - before
        assert spent["kvtarn-admit"] > spent.total() / 2, spent


def test_one_machine_cannot_take_every_descriptor(make_pool):
    raise_file_limit()
    pool = make_pool(meta=1, nodes=0, token=TOKEN, replicas=1)
    address, files = free_address(), 256
    pool.add_node(
        "cramped",
        listen=address,
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (files, files)),
    )
    with contextlib.ExitStack() as stack:
        for _ in range(4 * files):
            stack.enter_context(connect(address))
        client = pool.client()
        assert not missing(client, save(client, "key", 4, KIB))
    assert "cannot accept" not in (pool.dir / "cramped/log").read_text()
