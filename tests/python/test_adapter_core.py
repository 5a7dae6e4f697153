"""What the engine adapters share, which needs no engine."""

import kvtarn
import pytest
from harness import PATIENCE_S, all_paused, all_stopped, wait_until
from kvtarn.engines._cache import Breaker, Cache, Settings


def cache_of(pool, namespace="default", timeout=PATIENCE_S):
    return Cache(
        Settings(address=pool.address, revision="r", timeout=timeout, lookup_timeout=timeout), namespace
    )


def test_mistakes_in_the_settings_are_named():
    with pytest.raises(ValueError, match=r"\['revision'\] are required"):
        Settings.parse({"address": "127.0.0.1:1"})
    with pytest.raises(ValueError, match=r"unknown settings \['adress'\]"):
        Settings.parse({"adress": "127.0.0.1:1", "revision": "r"})


def test_the_breaker_probes_once_a_second_until_it_hears_an_answer():
    breaker = Breaker()
    for answered in (False, False, True, False, False):
        breaker.record(answered, now=0)
        assert breaker.admits(now=0)
    breaker.record(False, now=0)
    assert [breaker.admits(now) for now in (0.9, 1.0, 1.1, 2.0)] == [False, True, False, True]
    breaker.record(True, now=2)
    assert breaker.admits(now=2) and breaker.admits(now=2)


def test_a_key_that_exists_counts_as_saved(shared_pool, namespace):
    cache = cache_of(shared_pool, namespace)
    assert cache.save(["a"], [b"A"]).result() == [True]
    assert cache.save(["a", "b"], [b"A", b"B"]).result() == [True, True]


def test_what_the_client_calls_misuse_is_a_miss(shared_pool, namespace):
    cache = cache_of(shared_pool, namespace)
    assert cache.save(["huge"], [[bytes(1 << 20)] * 257]).result() == [False]
    cache.save(["a"], [b"A"]).result()
    keys = ["a", *(f"{n}" for n in range(kvtarn.MAX_KEYS_PER_CALL))]
    assert cache.lookup(keys).result() == [True] + [False] * kvtarn.MAX_KEYS_PER_CALL


def test_the_token_comes_from_the_environment_and_a_wrong_one_is_a_miss(monkeypatch, caplog):
    with kvtarn.local_pool(nodes=1, memory="32MiB", token="right-" * 6) as pool:
        monkeypatch.setenv("KVTARN_TOKEN", "right-" * 6)
        assert cache_of(pool).save(["a"], [b"A"]).result() == [True]
        monkeypatch.setenv("KVTARN_TOKEN", "wrong-" * 6)
        assert cache_of(pool).lookup(["a"]).result() == [False]
        assert [record.levelname for record in caplog.records] == ["ERROR"]


@pytest.mark.parametrize("outage", [all_paused, all_stopped])
def test_an_outage_is_a_miss_and_the_cache_reconnects(pool, outage, caplog):
    cache = cache_of(pool, timeout=1)
    wait_until(lambda: cache.save(["a"], [b"A"]).result() == [True], "it connects")
    with outage(pool):
        assert cache.lookup(["a"]).result() == [False]
        assert cache.load(["a"], [bytearray(1)]).result() == [False]
        assert cache.save(["b"], [b"B"]).result() == [False]
        assert "not answering" in caplog.text
    wait_until(lambda: cache.save(["c"], [b"C"]).result() == [True], "it reconnects")
    assert "answering again" in caplog.text
