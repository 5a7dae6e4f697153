"""What a router can ask (docs/routers.md): probes and prefetches of near copies, also over HTTP."""

import argparse
import asyncio
import contextlib
import dataclasses
import http.client
import json
import os
import resource
import shutil
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import kvtarn
import numpy
import pytest
from harness import KIB, MIB, PATIENCE_S, Pool, wait_until
from kvtarn.engines.keys import VllmKeys
from kvtarn.serve import _clients, _http, _questions

TOKEN = "a-pool-token-for-the-tests-of-routers"
KEYS = [f"chunk-{n}".encode() for n in range(6)]
LAYOUTS = {"raw": None, "packed": kvtarn.Layout("bfloat16", planes=2, block_tokens=16, row=128)}
STATE = numpy.random.default_rng(1).integers(1 << 16, size=(6, 640 * KIB), dtype="u2") & 0x81FF | 0x3C00
MakePool = Callable[..., Pool]


def near_pool(make_pool: MakePool, **settings: object) -> Pool:
    return make_pool(**{"meta": 1, "nodes": 3, "memory": "128MiB", "near_copies": True} | settings)


def publish_far(pool: Pool, keys: list[bytes], state: Any, **options: Any) -> None:
    assert all(put.cached for put in pool.client(near_copies=False, **options).publish(keys, state))


def restored(client: kvtarn.Client, expected: Any = STATE) -> kvtarn.RestoreReport:
    result = client.restore(KEYS, buffers := numpy.zeros_like(expected))
    assert result.count == len(KEYS) and numpy.array_equal(buffers, expected)
    return result.report


def bring_near(pool: Pool, prefetch: Callable[[], object], count: int = len(KEYS), **options: Any) -> None:
    """A client does without a node that it has yet to meet, or that is slow to answer."""
    watcher = pool.client(local_node="store-a", **options)
    wait_until(lambda: (prefetch(), watcher.probe(KEYS, near=True).count)[1] == count, "near copies")


@contextlib.contextmanager
def serving(pool: Pool, token: str = "", most_files: int = 0) -> Iterator[Callable[..., tuple[int, Any]]]:
    command = [sys.executable, "-m", "kvtarn.serve", "--address", pool.address, "--listen=127.0.0.1:0"]
    command += ["--local-node=store-a", f"--timeout={min(60, PATIENCE_S)}"]
    variables = os.environ | {"KVTARN_TOKEN": token}
    with subprocess.Popen(command, env=variables, stdout=subprocess.PIPE, text=True) as server:
        try:
            assert server.stdout
            address = server.stdout.readline().split()[-1]
            if most_files:
                resource.prlimit(server.pid, resource.RLIMIT_NOFILE, (most_files, most_files))

            def post(path: str, body: Any, bearer: str | None = None) -> tuple[int, Any]:
                with contextlib.closing(http.client.HTTPConnection(address)) as connection:
                    headers = {"Authorization": f"Bearer {bearer}"} if bearer else {}
                    text = body if isinstance(body, bytes) else json.dumps(body)
                    connection.request("POST", path, text, headers)
                    reply = connection.getresponse()
                    return reply.status, json.load(reply)

            yield post
        finally:
            server.kill()


def about(keys: list[bytes], namespace: str = "default") -> dict[str, Any]:
    return {"namespace": namespace, "keys": [key.hex() for key in keys]}


@pytest.mark.parametrize("form", LAYOUTS)
def test_a_prefetch_leaves_near_copies_on_its_own_server_alone(make_pool: MakePool, form: str) -> None:
    pool = near_pool(make_pool)
    publish_far(pool, KEYS, STATE, layout=LAYOUTS[form])
    warmer, engine = pool.client(local_node="store-a"), pool.client(local_node="store-a")
    assert engine.probe(KEYS, near=True).found == [False] * len(KEYS)

    bring_near(pool, lambda: warmer.prefetch([*KEYS, b"missing"], near=True))
    wait_until(lambda: warmer.counters()["bytes_prefetched"] >= 0.7 * STATE.nbytes, "the last bytes")
    assert warmer.counters()["bytes_restored"] == 0
    assert [node["name"] for node in pool.status()["nodes"] if node["near_bytes"]] == ["store-a"]
    assert wait_until(lambda: (report := restored(engine)).near_bytes and not report.memory_bytes, "a hit")
    assert engine.counters()["bad_near_copies"] == 0

    pool.kill("store-a")
    wait_until(lambda: not any(engine.probe(KEYS, near=True).found), "the copies to go with their node")


def test_what_was_prefetched_is_not_served_after_a_remove(make_pool: MakePool) -> None:
    pool = near_pool(make_pool)
    publish_far(pool, KEYS, STATE)
    engine = pool.client(local_node="store-a")
    bring_near(pool, lambda: engine.prefetch(KEYS, near=True))
    assert engine.clear()
    assert engine.restore(KEYS, numpy.zeros_like(STATE)).count == 0
    publish_far(pool, KEYS, STATE ^ 1)
    restored(engine, STATE ^ 1)


def test_a_caller_over_http_sees_what_its_token_would(make_pool: MakePool, tmp_path: Path) -> None:
    pool = near_pool(make_pool, token=TOKEN)
    publish_far(pool, KEYS[:4], STATE[:4], namespace="chat/a")
    engines, routers = pool.token("--write=chat/*"), pool.token("--read=chat/*")
    with serving(pool, engines) as post:
        found = {"count": 4, "in_memory": 4, "stopped_by": "miss"}
        assert post("/probe", about(KEYS, "chat/a"), routers) == (200, found)
        assert post("/probe", about(KEYS, "chat/b"), routers)[1]["count"] == 0
        for path in ("/probe", "/prefetch"):
            assert post(path, about(KEYS, "chat/a"))[0] == 401
            for token in (pool.token("--read=mail/*"), pool.token("--monitor"), "not-the-token-of-this-pool"):
                assert post(path, about(KEYS, "chat/a"), token)[0] == 403
        assert pool.total("near_misses") == 0

        def prefetch() -> None:
            assert post("/prefetch", about(KEYS, "chat/a"), routers) == (200, found)

        bring_near(pool, prefetch, 4, namespace="chat/a", token=engines)

        publish_far(pool, KEYS, STATE, namespace="mail/a")
        assert post("/prefetch", about(KEYS, "mail/a"), TOKEN)[0] == 502

        (tmp_path / "token").write_text("another-pool-token-for-the-tests-of-routers\n")
        shutil.move(tmp_path / "token", pool.dir / "token")
        wait_until(
            lambda: post("/probe", about(KEYS, "chat/a"), routers)[0] == 403, "the token to be refused"
        )


def test_nothing_is_parsed_or_kept_for_a_caller_without_a_token(make_pool: MakePool) -> None:
    pool = near_pool(make_pool, token=TOKEN)
    with serving(pool, TOKEN) as post:
        unreadable, narrow = b"{" * (20 * MIB), pool.token("--read=chat/*")
        assert [post("/probe", unreadable, token)[0] for token in (None, narrow + "x", narrow)] == [
            401,
            403,
            400,
        ]
        with pytest.raises((json.JSONDecodeError, ConnectionError)):  # The library's own page, or a reset.
            post("/probe", about(KEYS), "\r\n ".join(["x" * 1000] * 70))


def test_http_takes_a_prompts_tokens_and_names_what_it_cannot_read(make_pool: MakePool) -> None:
    pool = make_pool(meta=1, nodes=2)
    keys = VllmKeys("default", 32, 16, "sha256", "00" * 32, ["00", "01"])
    stored = [key for chunk in keys.of_prompt(range(100), "salt")[:2] for key in chunk]
    publish_far(pool, stored, [bytes(MIB)] * len(stored))
    prompt = {"vllm": dataclasses.asdict(keys), "tokens": list(range(100))}
    with serving(pool) as post:
        assert post("/probe", prompt | {"cache_salt": "salt"})[1]["count"] == 2
        assert post("/probe", prompt)[1]["count"] == 0
        for body, words in [
            (b"{", "cannot read"),
            (b"[" * 100_000, "cannot read"),
            ([], "give"),
            ({"namespace": "default", "keys": ["xyz"]}, "hexadecimal"),
            ({"namespace": "default", "keys": "00"}, "list"),
            ({"namespace": "default", "keys": [""]}, "1 to 512"),
            ({"namespace": ["default"], "keys": ["00"]}, "namespace"),
            (about(KEYS, "chat/*"), "pattern"),
            (about([b"a"] * (kvtarn.MAX_KEYS_PER_CALL + 1)), "at most"),
            (prompt | {"tokens": [1.5]}, "whole numbers"),
            (prompt | {"vllm": {}}, "chunk_tokens"),
            (prompt | {"vllm": dataclasses.asdict(keys) | {"algorithm": "xxhash"}}, "sha256"),
            (prompt | {"vllm": dataclasses.asdict(keys) | {"chunk_tokens": 40}}, "multiple"),
            (prompt | {"vllm": dataclasses.asdict(keys) | {"hash_tokens": -16}}, "positive"),
            (prompt | {"vllm": dataclasses.asdict(keys) | {"suffixes": []}}, "suffixes"),
            (prompt | {"cache_salt": 5}, "cache_salt"),
            (prompt | {"vllm": dataclasses.asdict(keys) | {"suffixes": ["00", "00" * 30_000]}}, "256 bytes"),
            (prompt | {"vllm": dataclasses.asdict(keys) | {"first_hash": "00" * 65}}, "64 bytes"),
            (prompt | {"tokens": [1] * (32 * kvtarn.MAX_KEYS_PER_CALL + 32)}, "chunks"),
            ({"vllm": dataclasses.asdict(keys) | {"hash_tokens": 1}, "tokens": [1] * 300_000}, "hashes"),
            ({"namespace": "default", "keys": [[]] * 5000}, "brackets"),
        ]:
            status, answer = post("/probe", body)
            assert status == 400 and words in answer["error"], answer
        assert post("/restore", about(KEYS))[0] == 404


def test_a_client_that_is_slow_to_start_is_kept(make_pool: MakePool) -> None:
    pool, made = near_pool(make_pool), []
    clients = _clients.Clients()

    def probe(timeout: float) -> str | None:
        def make() -> kvtarn.Client:
            made.append(pool.client())
            return made[-1]

        return clients.probe("name", make, KEYS, timeout)[1].stopped_by

    pool.pause(*pool.names("meta"))
    assert probe(0.01) != "miss"
    pool.resume(*pool.names("meta"))
    wait_until(lambda: probe(PATIENCE_S) == "miss", "an answer")
    assert len(made) == 1


@pytest.mark.parametrize("scope", ["--read=*", "--read=other/*"])
def test_slow_clients_get_ready_though_more_take_turns_than_are_kept(make_pool: MakePool, scope: str) -> None:
    pool = near_pool(make_pool, token=TOKEN)
    clients, token, names = _clients.Clients(), pool.token(scope), range(_clients.MOST_UNTRIED_CLIENTS + 1)
    before = set(threading.enumerate())
    with pool.paused(*pool.names("meta")):
        for name in names:
            result = clients.probe(name, lambda: pool.client(token=token), KEYS, 0.01)[1]
            assert result.stopped_by != "miss"
    wait_until(lambda: set(threading.enumerate()) <= before, "their trials to end")
    for name in names:
        with contextlib.suppress(kvtarn.Rejected):
            clients.probe(name, lambda: pytest.fail("a client was dropped"), KEYS, PATIENCE_S)


def test_more_namespaces_than_there_are_descriptors_for(make_pool: MakePool) -> None:
    pool = near_pool(make_pool)
    namespaces = [f"tenant-{n}" for n in range(20)]
    for namespace in namespaces:
        publish_far(pool, KEYS[:1], [bytes(KIB)], namespace=namespace)
    with serving(pool, most_files=256) as post:
        for path in ("/prefetch", "/probe"):
            assert [post(path, about(KEYS, each))[1]["count"] for each in namespaces] == [1] * len(namespaces)


def flags_for(pool: Pool, timeout: float = min(60, PATIENCE_S)) -> argparse.Namespace:
    return argparse.Namespace(
        address=pool.address, listen="127.0.0.1:0", local_node=None, prefetch_timeout=30, timeout=timeout
    )


def test_the_probes_of_a_prefetch_share_one_timeout(
    make_pool: MakePool, monkeypatch: pytest.MonkeyPatch
) -> None:
    pool, timeouts, probe = make_pool(meta=1, nodes=2), [], kvtarn.Client.probe
    publish_far(pool, KEYS[:1], [bytes(KIB)])

    def slow_probe(client: kvtarn.Client, keys: list[bytes], timeout: float) -> kvtarn.ReadResult:
        timeouts.append(timeout)
        time.sleep(0.2)
        return probe(client, keys, timeout=PATIENCE_S)

    monkeypatch.setattr(kvtarn.Client, "probe", slow_probe)
    question = _questions.Question("default", KEYS, [b""])
    assert _clients.Asker(flags_for(pool)).answer("/prefetch", None, question, time.monotonic() + 60)["count"]
    assert timeouts[1] <= timeouts[0] - 0.2


@contextlib.contextmanager
def serving_here(flags: argparse.Namespace) -> Iterator[tuple[_http.Server, Callable[..., socket.socket]]]:
    """Also gives a function that begins a request, of which it sends the headers and a part of the body."""
    with asyncio.Runner() as runner, contextlib.ExitStack() as stack:
        server, over = _http.Server(flags), threading.Event()
        address = (
            stack.enter_context(contextlib.closing(runner.run(server.listen()))).sockets[0].getsockname()
        )
        (thread := threading.Thread(target=runner.run, args=[asyncio.to_thread(over.wait)])).start()
        stack.callback(thread.join)
        stack.callback(over.set)

        def begin(length: int, part: bytes, end: str = "\r\n") -> socket.socket:
            caller = stack.enter_context(socket.create_connection(address, 120))
            caller.sendall(
                f"POST /probe HTTP/1.1\r\nHost: a\r\nContent-Length: {length}\r\n{end}".encode() + part
            )
            return caller

        yield server, begin


def status(caller: socket.socket) -> int:
    with http.client.HTTPResponse(caller) as reply:
        reply.begin()
        reply.read()
        return reply.status


def test_slow_callers_cannot_hold_all_connections(make_pool: MakePool) -> None:
    pool, small = make_pool(meta=1, nodes=2, token=TOKEN), json.dumps(about(KEYS)).encode()
    token = f"Authorization: Bearer {TOKEN}\r\nExpect: 100-continue\r\n\r\n"
    with serving_here(flags_for(pool)) as (_, begin):

        def begin_with_token() -> socket.socket:
            caller: socket.socket = begin(len(small), b"", token)
            assert caller.recv(100).startswith(b"HTTP/1.1 100 ")
            return caller

        router = begin_with_token()
        strangers = [begin(1, b"", "X-Slow: ") for _ in range(_http._MOST_CONNECTIONS + 1)]
        with contextlib.suppress(ConnectionResetError):
            assert strangers[0].recv(1) == b""
        router.sendall(small)
        assert status(router) == 200
        for caller in strangers:
            caller.close()

        *_, latest = [begin_with_token() for _ in range(_http._MOST_CONNECTIONS + 1)]
        latest.sendall(small)
        assert status(latest) == 200


def test_a_slow_body_gives_up_its_room_to_one_that_waits(
    make_pool: MakePool, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(_http, "_LARGE_BODY_S", 600)
    with serving_here(flags_for(make_pool(meta=1, nodes=2), timeout=30)) as (server, begin):
        slowest = begin(20 * MIB, b" " * MIB)
        wait_until(lambda: server.room.free == 20 * MIB, "it to take room")
        begin(20 * MIB, b" " * MIB)
        wait_until(lambda: server.room.free == 0, "the room to fill")
        assert status(begin(MIB, json.dumps(about(KEYS)).encode().ljust(MIB))) == 200
        assert status(slowest) == 408


def test_bodies_that_stall_hold_up_no_other_request(
    make_pool: MakePool, monkeypatch: pytest.MonkeyPatch
) -> None:
    small = json.dumps(about(KEYS)).encode()
    with serving_here(flags_for(make_pool(meta=1, nodes=2))) as (server, begin):
        monkeypatch.setattr(_http, "_LARGE_BODY_S", 600)
        for _ in range(3):
            begin(20 * MIB, b"")
        assert status(begin(20 * MIB, small.ljust(20 * MIB))) == 200

        def in_two_parts(_: int) -> int:
            caller = begin(16 * MIB, small.ljust(10 * MIB))  # Four such parts are all the room.
            time.sleep(1)
            caller.sendall(b" " * (6 * MIB))
            return status(caller)

        with ThreadPoolExecutor(4) as routers:
            assert set(routers.map(in_two_parts, range(4))) == {200}

        stalled = [begin(20 * MIB, b" " * (20 * MIB - 1)) for _ in range(2)]
        wait_until(lambda: server.room.free <= 2 * _http._OWN_BODY_BYTES + 2, "the room to fill")
        assert status(begin(_http._OWN_BODY_BYTES, small.ljust(_http._OWN_BODY_BYTES))) == 200
        for caller in stalled:
            caller.close()

        monkeypatch.setattr(_http, "_LARGE_BODY_S", 0.1)
        assert status(begin(MIB, b" " * (_http._OWN_BODY_BYTES + 1))) == 408
        wait_until(lambda: server.room.free == 40 * MIB, "all room to be given back")
