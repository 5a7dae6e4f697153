"""Garbage, huge frames and slow connections, on every port of a pool with a token, harm nothing."""

import contextlib
import random
import select
import struct
import time

import pytest
from harness import KIB, MIB, SANITIZED, Pool, missing, peak_memory, raise_file_limit, repeatedly, save
from harness.wire import VERSION, Line, connect, field, frame

TOKEN = "the-pool-token-of-these-tests"
MOST_GROWTH_BYTES = 128 * MIB


def our_ports(pool: Pool) -> list[str]:
    return [address for server in pool.own_servers() for address in (server.listen, server.http)]


@pytest.fixture
def besieged(make_pool):
    """A pool that must serve every call of an honest client meanwhile, and must not grow much."""
    raise_file_limit()
    pool = make_pool(meta=1, nodes=2, token=TOKEN)
    client = pool.client()
    objects = save(client, "key", 8, 64 * KIB)
    before = {server: peak_memory(server.pid) for server in pool.own_servers()}

    def read():
        assert not missing(client, objects)

    with repeatedly(read):
        yield pool
    assert not missing(client, save(pool.client(), "later", 8, KIB))
    for server, peak in before.items():
        assert SANITIZED or peak_memory(server.pid) - peak < MOST_GROWTH_BYTES, server.name


def test_garbage(besieged):
    draw = random.Random(1)
    etcd_ports = [server.listen for server in besieged.servers("etcd")]
    hello = frame(VERSION + field(4, bytes(32)))
    for address in our_ports(besieged) + etcd_ports:
        for opening in (b"", hello, b"\x16\x03\x01\x40\x00", b"GET /", b"GET / HTTP/1.1\r\nX: "):
            for rest in (b"\xff" * 4, frame(b"\xff" * 100), frame(bytes(31 * MIB)), draw.randbytes(MIB)):
                with connect(address) as link, contextlib.suppress(ConnectionError):
                    link.sendall(opening + rest)


def test_strangers_that_are_silent_or_trickle_are_hung_up_on(besieged):
    with contextlib.ExitStack() as stack:
        links = {}
        for address in our_ports(besieged):
            for index in range(200):
                link = stack.enter_context(connect(address))
                links[link.fileno()] = (link, index % 2 == 0, address)
        poll = select.poll()
        for link, trickles, _ in links.values():
            poll.register(link, select.POLLRDHUP)
            link.sendall(struct.pack("<I", 16000) + b"a" * 15000 if trickles else b"")
        deadline = time.monotonic() + 60
        while links:
            assert time.monotonic() < deadline, {address for _, _, address in links.values()}
            for link, trickles, _ in links.values():
                with contextlib.suppress(ConnectionError):
                    link.sendall(b"a" if trickles else b"")
            time.sleep(0.5)
            for number, _ in poll.poll(0):
                poll.unregister(number)
                del links[number]


def test_huge_frames_under_a_narrow_token(besieged):
    who = {"token": besieged.token("--read=ours"), "namespace": "ours"}
    empty_lookups = frame(field(1, b"") * (15 * MIB))
    with contextlib.ExitStack() as stack:
        for server in besieged.own_servers():
            for data in [empty_lookups] + [empty_lookups[:-1]] * 8:
                line = stack.enter_context(Line(server.listen, **who))
                with contextlib.suppress(ConnectionError):
                    line.send_bytes(data)


def test_half_a_frame_is_not_kept_for_ever(besieged):
    with Line(besieged.address, token=TOKEN) as line:
        line.send_bytes(frame(bytes(MIB))[:-1])
        assert line.receive_rest() == b""


def test_a_peer_that_asks_and_never_listens(besieged):
    requests = {"meta": frame(field(40, b"")) * 10000, "node": frame(field(6, b"")) * 10000}
    for server in besieged.own_servers()[:2]:
        with Line(server.listen, token=besieged.token("--monitor")) as line, pytest.raises(ConnectionError):
            while True:
                line.send_bytes(requests[server.role])
