"""When an adapter stops making requests wait for the pool, and when it goes back to it."""

import contextlib
import queue
import socket
import time
from unittest import mock

import kvtarn
import pytest
from harness import PATIENCE_S, Pool, wait_until
from kvtarn.engines._breaker import Breaker, Read
from kvtarn.engines._cache import Cache, Settings


def hear(breaker: Breaker, calls: str) -> None:
    """A call that ends with "?" had no answer."""
    for call in calls.split():
        read: Read = "load" if call.startswith("load") else "lookup"
        assert breaker.admits(read, "key")
        breaker.record(read, answered=not call.endswith("?"))


@pytest.mark.parametrize(
    ("calls", "admitted"),
    [
        ("lookup? lookup? lookup lookup? lookup?", ["lookup", "load"]),
        ("load? load? load load? lookup?", ["lookup", "load"]),
        ("lookup? lookup? load lookup? load?", ["lookup", "load"]),
        ("lookup? lookup? lookup?", []),
        ("lookup? load? lookup?", []),
        ("lookup load? lookup load? lookup load? lookup", ["lookup"]),
        ("load? load? load? lookup?", []),
    ],
)
def test_three_silences_that_no_answer_has_disproved_stop_the_calls(calls: str, admitted: list[Read]) -> None:
    with contextlib.closing(Breaker(lambda *_: False)) as breaker:
        hear(breaker, calls)
        assert [read for read in ("lookup", "load") if breaker.admits(read, "key")] == admitted


@pytest.mark.parametrize("read", ["lookup", "load"])
def test_a_thread_retries_once_a_second_with_the_newest_key_and_no_request_does(read: Read) -> None:
    asked: queue.Queue[tuple[Read, object]] = queue.Queue()
    answers: queue.Queue[bool] = queue.Queue()

    def is_answered(read: Read, key: object) -> bool:
        asked.put((read, key))
        return answers.get()

    with contextlib.closing(Breaker(is_answered)) as breaker:
        hear(breaker, f"{read}? " * 3)
        assert asked.get(timeout=PATIENCE_S) == (read, "key")
        assert not breaker.admits(read, "newer")
        began = time.monotonic()
        answers.put(False)
        assert asked.get(timeout=PATIENCE_S) == (read, "newer") and time.monotonic() - began >= 1
        assert not breaker.admits(read, "newer")
        answers.put(True)
        wait_until(lambda: breaker.admits(read, "key"), "it admits calls again")


def test_loads_stop_waiting_though_lookups_are_answered(shared_pool: Pool, namespace: str) -> None:
    settings = Settings(address=shared_pool.address, revision="r", timeout=PATIENCE_S, lookup_timeout=60)
    with (
        contextlib.closing(Cache(settings, namespace)) as cache,
        socket.create_server(("127.0.0.1", 0)) as deaf,
        kvtarn.Client(f"127.0.0.1:{deaf.getsockname()[1]}", timeout=0.05) as unheard,
    ):
        assert cache.save(["a"], [b"A"]).result() == [True]
        loads = mock.Mock(wraps=unheard.start_restore)
        with mock.patch.multiple(cache._client, start_restore=loads, get=unheard.get):
            for _ in range(2 * Breaker.SILENCES):
                assert cache.lookup(["a"]).result() == [True]
                assert cache.load(["a"], [bytearray(1)]).result() == [False]
        assert loads.call_count == Breaker.SILENCES
        wait_until(lambda: cache.load(["a"], [bytearray(1)]).result() == [True], "it loads again")
