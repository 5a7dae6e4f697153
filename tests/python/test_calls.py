"""The calls, their results, and what counts as misuse."""

import os
import select
from concurrent.futures import ThreadPoolExecutor

import kvtarn
import pytest
from harness import PATIENCE_S, all_paused
from kvtarn import PutResult


def test_the_first_put_of_a_key_wins(client):
    assert client.get("key") is None
    assert client.put("key", b"first") is PutResult.STORED
    assert client.put("key", b"second") is PutResult.EXISTS
    assert client.get("key") == b"first"


@pytest.mark.parametrize("size", [1, 4096, 300_001, 20 << 20])
def test_get_returns_bytes_of_any_size(client, size):
    data = os.urandom(size)
    client.put("key", data)
    got = client.get("key")
    assert type(got) is bytes and got == data


def test_a_str_key_is_its_utf8_bytes(client):
    client.put("clé\0", b"x")
    assert client.get("clé\0".encode()) == b"x"
    assert client.get("clé") is None


def test_a_restore_stops_at_the_first_gap(client):
    assert client.publish(["a", "b", "d"], [b"A", b"B", b"D"]) == [PutResult.STORED] * 3
    keys, buffers = ["a", "b", "c", "d"], [bytearray(1) for _ in range(4)]
    assert client.lookup(keys) == 2
    assert client.start_lookup(keys).result().found == [True, True, False, True]
    restored = client.restore(keys, buffers)
    assert (restored.count, restored.stopped_by, buffers[:2]) == (2, "miss", [b"A", b"B"])
    assert client.restore(keys[:2], buffers[:2]).stopped_by is None

    assert client.restore(keys, buffers, past_gaps=True).found == [True, True, False, True]
    assert buffers[3] == b"D"


def test_a_restore_can_wait_for_a_put_that_is_under_way(client):
    data, buffer = bytes(range(256)) * 32768, bytearray(8 << 20)
    assert client.restore(["next"], [buffer], wait=2).stopped_by == "miss"
    publish = client.start_publish(["next"], [data])
    assert client.restore(["next"], [buffer], wait=2).count == 1
    assert (buffer == data, publish.result()) == (True, [PutResult.STORED])
    with pytest.raises(ValueError, match="wait"):
        client.restore(["next"], [buffer], wait=-1)


def test_a_prefix_need_not_be_cached_and_is_not_published(client):
    assert client.publish(["c"], [b"C"], prefix=["a", "b"]) == [PutResult.STORED]
    assert client.start_lookup(["a", "b", "c"]).result().found == [False, False, True]


def test_a_buffer_of_the_wrong_size_is_a_result(client):
    client.put("key", b"four")
    for size in (3, 5):
        restored = client.restore(["key"], [bytearray(size)])
        assert (restored.count, restored.stopped_by) == (0, "size")


def test_empty_batches(client):
    assert client.lookup([]) == 0
    assert client.publish([], []) == []
    assert client.restore([], []) == kvtarn.ReadResult(0, None, [])


def test_remove_and_clear_stay_inside_their_namespace(shared_pool, client, namespace):
    other = shared_pool.client(namespace=namespace + "-other")
    other.put("a", b"other")
    client.publish(["a", "b"], [b"A", b"B"])
    assert client.remove("a")
    assert (client.get("a"), client.get("b")) == (None, b"B")
    assert client.clear()
    assert (client.get("b"), other.get("a")) == (None, b"other")


def test_threads_share_a_client_and_one_put_wins(client):
    with ThreadPoolExecutor(16) as threads:
        results = list(threads.map(lambda n: client.put("key", bytes([n]) * 100_000), range(16)))
    assert results.count(PutResult.STORED) == 1 and results.count(PutResult.EXISTS) == 15
    assert client.get("key") == bytes([results.index(PutResult.STORED)]) * 100_000


def test_completions_keep_calls_alive_and_report_each_once(client):
    completions, ended = kvtarn.Completions(), []
    for n in range(50):
        client.start_publish([f"{n}"], [b"x"], completions=completions)
    while len(ended) < 50:
        assert select.select([completions], [], [], PATIENCE_S)[0]
        ended += completions.drain()
    assert [call.result() for call in ended] == [[PutResult.STORED]] * 50
    assert not select.select([completions], [], [], 0)[0]


def test_counters_count(client):
    before = client.counters()
    client.put("key", bytes(12345))
    client.get("key")
    assert 12345 in {total - before.get(name, 0) for name, total in client.counters().items()}


@pytest.mark.usefixtures("both_ways")
def test_a_silent_pool_is_a_result(pool):
    client = pool.client(timeout=0.2)
    client.put("key", b"x", timeout=PATIENCE_S)
    with all_paused(pool):
        assert client.get("key") is None
        assert client.lookup(["key"]) == 0
        assert client.restore(["key"], [bytearray(1)]).stopped_by in ("timeout", "unavailable")
        assert client.put("new", b"x") is PutResult.REFUSED
        assert not client.remove("other")


def test_a_wrong_token_raises():
    with kvtarn.local_pool(nodes=1, memory="32MiB", token="right-" * 6) as pool:
        assert pool.client(timeout=PATIENCE_S).put("key", b"x") is PutResult.STORED
        for token in (None, "wrong-" * 6):
            with pytest.raises(kvtarn.Rejected):
                kvtarn.Client(pool.address, token=token, timeout=PATIENCE_S).get("key")


@pytest.mark.parametrize(
    ("error", "misuse"),
    [
        (ValueError, lambda c: c.put("", b"x")),
        (ValueError, lambda c: c.put("k" * 513, b"x")),
        (ValueError, lambda c: c.put("key", b"")),
        (ValueError, lambda c: c.put("key", [bytes(1 << 20)] * 257)),
        (ValueError, lambda c: c.publish(["a", "b"], [b"x"])),
        (ValueError, lambda c: c.lookup(["k"] * (kvtarn.MAX_KEYS_PER_CALL + 1))),
        (ValueError, lambda c: c.get("key", timeout=0)),
        (ValueError, lambda c: c.get("key", timeout=float("nan"))),
        (ValueError, lambda c: kvtarn.Client("")),
        (ValueError, lambda c: kvtarn.Client("no-port")),
        (ValueError, lambda c: kvtarn.Client(c.address, replicas=0)),
        (ValueError, lambda c: kvtarn.Client(c.address, replicas=4)),
        (ValueError, lambda c: c.publish(["a"], [b"x"], prefix=[""])),
        (TypeError, lambda c: c.publish(["a"], [b"x"], prefix="one key, not a list")),
        (TypeError, lambda c: c.get(7)),
        (TypeError, lambda c: c.get(None)),
        (TypeError, lambda c: c.lookup("one key, not a list")),
        (TypeError, lambda c: c.put("key", "text")),
        (TypeError, lambda c: c.put("key", None)),
        (TypeError, lambda c: c.put("key", [[b"nested"]])),
        (TypeError, lambda c: c.restore(["key"], [b"read-only"])),
    ],
)
def test_misuse_raises_and_does_no_harm(client, error, misuse):
    with pytest.raises(error):
        misuse(client)
    assert client.put("key", b"x") is PutResult.STORED


def test_a_closed_client_says_so(client):
    client.close()
    client.close()
    with pytest.raises(ValueError, match="closed"):
        client.get("key")
