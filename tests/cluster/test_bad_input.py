"""Bad input gets a clear error. No server crashes, and nothing stored is lost."""

import contextlib
import random
import socket
from pathlib import Path

import pytest
from harness import KIB, MIB, missing, run, save, start, wait_until
from harness.wire import VERSION, connect, frame, varint

NODE = ["node", "--address=127.0.0.1:1", "--memory=1MiB", "--listen=127.0.0.1:0"]
META = ["meta", "--etcd=127.0.0.1:1", "--listen=127.0.0.1:0"]


@pytest.mark.parametrize(
    ("arguments", "named"),
    [
        (["frobnicate"], "frobnicate"),
        (["up"], "--dir"),
        (["up", "--dir=unused", "--memory=lots"], "--memory"),
        (["up", "--dir=unused", "--meta=0"], "--meta"),
        (["up", "--dir=unused", "--nodes=1", "--replicas=2"], "--replicas"),
        (["up", "--dir=/dev/null/pool"], "/dev/null/pool"),
        (["down", "--dir=/nowhere"], "/nowhere"),
        (["status"], "--address"),
        (["status", "--address=no-port"], "no-port"),
        (["status", "--address=127.0.0.1:1", "--token-file=/nowhere"], "/nowhere"),
        (["put", "key", "--address=127.0.0.1:1"], "FILE"),
        (["put", "key", "/nowhere", "--address=127.0.0.1:1"], "/nowhere"),
        (["put", "key", "/dev/null", "--address=127.0.0.1:1"], "256 MiB"),
        (["put", "key", "/dev/zero", "--address=127.0.0.1:1"], "256 MiB"),
        (["get", "", "--address=127.0.0.1:1"], "512"),
        (["get", "k" * 513, "--address=127.0.0.1:1"], "512"),
        (["node", "--memory=1MiB"], "--address"),
        ([*NODE, "--memroy=1MiB"], "--memroy"),
        ([*NODE, "--memory=1"], "--memory"),
        ([*NODE, "--max-rate=10Gb"], "not bits"),
        ([*NODE, "--name=two words"], "--name"),
        ([*NODE, "--log-level=loud"], "--log-level"),
        ([*NODE, "--listen=127.0.0.1:7101"], "--listen: it takes one address"),
        ([*META, "--http=127.0.0.1:0", "--http=127.0.0.1:7201"], "--http: it takes one address"),
        ([*NODE[:-1], "--listen=0.0.0.0:7101"], "--insecure"),
        ([*NODE[:-1], "--listen=0.0.0.0:7101", "--token= "], "--token"),
        ([*NODE, "--token=kvt1.bW9uaXRvcg.c2VjcmV0"], "the pool's own token"),
        ([*NODE[:-1], "--listen=0.0.0.0:7101", "--insecure"], "--advertise"),
        ([*META, "--shards=0"], "--shards"),
        ([*META, "--replicas=4"], "--replicas"),
        (["bench", "storm", "--nodes=1"], "--replicas"),
        (["bench", "fanout", "--nodes=1"], "--replicas"),
        (
            [
                "bench",
                "replay",
                "--loopback",
                "--store=sockets",
                "--memory=64MB",
                "--seconds=2",
                "--fault=kill:node@30",
            ],
            "never",
        ),
    ],
)
def test_a_bad_argument_is_named(arguments, named, tmp_path):
    assert named in run(*arguments, code=2, cwd=tmp_path, timeout=60).stderr
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize(
    ("variables", "file", "named"),
    [
        ({"KVTARN_THREADS": "-1"}, "", "KVTARN_THREADS"),
        ({"KVTARN_MEMROY": "1GiB"}, "", "KVTARN_MEMROY; did you mean KVTARN_MEMORY"),
        ({}, "\nthreads = 1e9", "node.toml:2: threads"),
        ({}, 'rakc = "r1"', "'rakc'; did you mean 'rack'"),
        ({}, "[storage]\nthreads = 2", "'storage'"),
        ({}, "tls-dir = 2027-01-01", "tls-dir: put this value in quotes"),
        ({}, 'keep-memory = "1h"\nkeep_memory = "2h"', "given twice"),
        ({}, "threads = ", "node.toml:1"),
    ],
)
def test_a_bad_setting_is_named(variables, file, named, tmp_path):
    (tmp_path / "node.toml").write_text(file)
    assert named in run(*NODE, "--config", tmp_path / "node.toml", env=variables, code=2, timeout=60).stderr


def test_a_level_may_be_in_capitals(tmp_path: Path) -> None:
    (tmp_path / "node.toml").write_text('log-level = "INFO"')
    with start(*NODE, "--keep-memory=0", "--config", tmp_path / "node.toml") as node:
        try:
            assert node.stderr and any("level=info" in line for line in node.stderr)
        finally:
            node.terminate()


def test_a_flag_beats_a_variable_which_beats_the_file(make_pool, tmp_path):
    pool = make_pool(meta=1, nodes=0)
    config = tmp_path / "node.toml"
    config.write_text(
        f'address = ["{pool.address}"]\nname = "file"\nrack = "file"\nmemory = "3MiB"\nlog_level = "off"'
    )
    variables = {"KVTARN_CONFIG": str(config), "KVTARN_NAME": "variable", "KVTARN_RACK": "variable"}
    with start("node", "--name=flag", "--listen=127.0.0.1:0", env=variables) as node:
        try:
            (seen,) = wait_until(lambda: pool.status()["nodes"], "the node to join")
        finally:
            node.terminate()
    assert (seen["name"], seen["rack"], seen["memory_bytes"], node.returncode) == (
        "flag",
        "variable",
        3 * MIB,
        0,
    )


@pytest.mark.parametrize("server", [NODE, META])
def test_a_server_names_its_taken_port(server):
    with socket.create_server(("127.0.0.1", 0)) as squatter:
        address = f"127.0.0.1:{squatter.getsockname()[1]}"
        result = run(*server, "--listen", address, code=None, timeout=60)
    assert result.returncode > 0 and address in result.stderr


def test_a_metadata_server_without_etcd_gives_up_and_says_so():
    assert "correct --etcd" in run(*META, code=3).stderr


def test_a_bad_trace_line_is_named(tmp_path):
    (tmp_path / "trace").write_text('{"timestamp": 1, "hash_ids": [1]}\n{"timestamp": 2, "hash_ids": "x"}\n')
    assert "line 2" in run("bench", "replay", tmp_path / "trace", code=2).stderr


def test_misuse_of_the_client_raises_and_harms_nothing(pool):
    client = pool.client()
    objects = save(client, "key", 2, KIB)
    for key, data in [("", b"x"), ("k" * 513, b"x"), ("empty", b""), ("huge", bytes(256 * MIB + 1))]:
        with pytest.raises(ValueError):
            client.put(key, data)
    for size in (KIB - 1, KIB + 1):
        result = client.restore(list(objects), [bytearray(KIB), bytearray(size)])
        assert (result.count, result.stopped_by) == (1, "size")
    assert client.put("larger than any node", bytes(65 * MIB)).value == "refused"
    assert not missing(client, objects)


def hello(version: int) -> bytes:
    return frame(bytes([0x08, version]))


def exchange(address: str, data: bytes, *, hang_up: bool = True) -> bytes:
    """Sends the bytes, and returns all that comes back until the server hangs up."""
    answer = b""
    with connect(address) as link, contextlib.suppress(ConnectionError):
        link.sendall(data)
        with contextlib.suppress(OSError):
            if hang_up:
                link.shutdown(socket.SHUT_WR)
        while more := link.recv(65536):
            answer += more
    return answer


def random_fields(draw: random.Random, depth: int = 0) -> bytes:
    """Well-formed protobuf with no sense to it, which gets past the parser as noise does not."""
    encoded = b""
    for _ in range(draw.randrange(1, 4)):
        number = (
            draw.choice([draw.randrange(1, 9), draw.randrange(1, 45)]) if depth == 0 else draw.randrange(1, 7)
        )
        kind = 2 if depth == 0 else draw.choice([0, 1, 2] if depth < 3 else [0, 1])
        if kind == 2:
            body = random_fields(draw, depth + 1)
            value = varint(len(body)) + body
        else:
            value = (
                draw.randbytes(8) if kind == 1 else varint(draw.choice([0, 1, 63, 64, 2**32 - 1, 2**64 - 1]))
            )
        encoded += varint(number << 3 | kind) + value
    return encoded


def test_bad_frames_harm_nothing(pool):
    client = pool.client()
    objects = save(client, "key", 50, KIB)
    draw = random.Random(1)
    for server in pool.own_servers():
        assert b"protocol version" in exchange(server.listen, hello(99), hang_up=False)
        for greeting in (b"", frame(VERSION)):
            exchange(server.listen, greeting + b"GET / HTTP/1.1\r\n\r\n")
            exchange(server.listen, greeting + b"\xff" * 4, hang_up=False)
            exchange(server.listen, greeting + frame(b"\xff" * 100), hang_up=False)
            exchange(server.listen, greeting + frame(bytes(1000))[:500])
            exchange(server.listen, greeting + draw.randbytes(MIB))
        for _ in range(200):
            exchange(server.listen, frame(VERSION) + frame(random_fields(draw)))
    assert not missing(client, objects)


def test_an_unknown_command_is_called_unknown():
    for words in (["stauts"], ["stauts", "--dir", "pool"], ["bench", "stauts"]):
        assert "unknown command 'stauts'" in run(*words, code=2).stderr
