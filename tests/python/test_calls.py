"""The calls, their results, and what counts as misuse."""

import os
import select
import time
from concurrent.futures import ThreadPoolExecutor

import kvtarn
import pytest
from harness import PATIENCE_S, all_paused, payload, wait_until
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


def test_a_restore_goes_on_from_a_lookup_in_another_client(shared_pool, client, namespace):
    keys = ["a", "b", "c"]
    client.publish(keys, [b"A", b"B", b"C"])
    hits = client.start_lookup([*keys, "absent"], will_restore=True).result().hits
    assert all(hits[:3]) and hits[3] == b""
    with shared_pool.client(namespace=namespace) as other:
        assert other.get("a") == b"A"  # It now has its connections.
        while True:  # Until this machine is quick enough to use the hits while they are fresh.
            buffers, before, began = [bytearray(1) for _ in keys], shared_pool.lookups(), time.monotonic()
            hits = client.start_lookup(keys, will_restore=True).result().hits
            assert other.start_restore(keys, buffers, hits=hits).result().count == 3
            if time.monotonic() - began < 0.5:
                break
        before += len(keys)
        assert buffers == [b"A", b"B", b"C"] and shared_pool.lookups() == before
        assert other.start_restore(keys, buffers, hits=[hits[0], b"", hits[2]]).result().count == 3
        assert shared_pool.lookups() > before


def test_a_hit_of_over_a_second_ago_brings_back_nothing_that_was_removed(client):
    client.put("a", b"old")
    hits = client.start_lookup(["a"], will_restore=True).result().hits
    assert client.remove("a")
    time.sleep(1.05)  # The lookup's lease keeps the bytes on their nodes for two.
    assert client.start_restore(["a"], [bytearray(3)], hits=hits).result().stopped_by == "miss"


def test_a_hit_whose_object_has_gone_gives_the_keys_present_object_or_a_miss(shared_pool, client):
    client.publish(["a", "b"], [b"old", b"old"])
    hits = client.start_lookup(["a", "b"], will_restore=True).result().hits
    used = shared_pool.total("memory_used_bytes")
    assert client.remove("a") and client.remove("b")
    wait_until(lambda: shared_pool.total("memory_used_bytes") < used, "the lease has ended")
    client.put("a", b"new")

    def has_moved_on() -> bool:
        buffers = [bytearray(3), bytearray(3)]
        read = client.start_restore(["a", "b"], buffers, hits=hits).result()
        assert all(one in (b"old", b"new") for one in buffers[: read.count])
        return (read.count, read.stopped_by, buffers[0]) == (1, "miss", b"new")

    wait_until(has_moved_on, "the old objects are freed")


@pytest.mark.parametrize("size", [1, (3 << 20) + 1])
def test_a_copy_is_verified_by_a_hit(pool, size):
    """In this pool a large object is in pieces, with padding."""
    with pool.client() as client:
        data = payload("a", size)
        client.publish(["a", "b"], [data, data])
        hit, other = client.start_lookup(["a", "b"]).result().hits
        copy = memoryview(bytearray(size))
        assert client.copy_verified("a", hit, data, [copy[: size // 3], copy[size // 3 :]]) and copy == data
        for at in (0, size // 2, size - 1):
            assert not client.copy_verified(
                "a", hit, data[:at] + bytes([data[at] ^ 1]) + data[at + 1 :], copy
            )
        assert not client.copy_verified("a", hit, data + b"\0", bytearray(size + 1))
        for wrong in (other, b"nonsense"):
            with pytest.raises(ValueError, match="a hit must come from a lookup of the same key"):
                client.copy_verified("a", wrong, data, copy)
            with pytest.raises(ValueError, match="a hit must come from a lookup of the same key"):
                client.start_restore(["a"], [copy], hits=[wrong])
