"""What the engine adapters share, which needs no engine."""

import dataclasses
import os
import subprocess
import sys
from types import SimpleNamespace

import kvtarn
import pytest
from harness import PATIENCE_S, all_paused, all_stopped, wait_until
from kvtarn.engines import _identity
from kvtarn.engines._accounts import account_of
from kvtarn.engines._breaker import Breaker
from kvtarn.engines._cache import Cache, Settings
from kvtarn.engines._metrics import Tally
from kvtarn.engines._steps import Steps


def cache_of(pool, namespace="default", timeout=PATIENCE_S):
    return Cache(
        Settings(address=pool.address, revision="r", timeout=timeout, lookup_timeout=timeout), namespace
    )


def test_mistakes_in_the_settings_are_named():
    with pytest.raises(ValueError, match=r"\['revision'\] are required"):
        Settings.parse({"address": "127.0.0.1:1"})
    with pytest.raises(ValueError, match=r"unknown settings \['adress'\]"):
        Settings.parse({"adress": "127.0.0.1:1", "revision": "r"})


def test_a_key_that_exists_counts_as_saved(shared_pool, namespace):
    cache = cache_of(shared_pool, namespace)
    assert cache.save(["a"], [b"A"]).result() == [True]
    assert cache.save(["a", "b"], [b"A", b"B"]).result() == [True, True]


def test_refused_saves_do_not_fail_good_loads(shared_pool, namespace):
    assert cache_of(shared_pool, namespace).save(["a"], [b"A"]).result() == [True]
    more_than_the_pool_has = Settings(address=shared_pool.address, revision="r", replicas=3, timeout=1)
    cache = Cache(more_than_the_pool_has, namespace)
    for _ in range(Breaker.SILENCES):
        assert cache.save(["b"], [b"B"]).result() == [False]
    assert cache.load(["a"], [bytearray(1)]).result() == [True]


def test_a_save_with_a_token_that_may_only_read_is_a_miss(make_pool, monkeypatch):
    pool = make_pool(meta=1, nodes=2, token="the-token-of-this-pool")
    monkeypatch.setenv("KVTARN_TOKEN", pool.token("--read=default"))
    cache = cache_of(pool)
    assert cache.save(["a"], [b"A"]).result() == [False]
    cache.close()


def test_a_token_that_is_withdrawn_after_an_answer_raises_nothing(make_pool, monkeypatch):
    pool = make_pool(meta=1, nodes=2, token="the-token-of-this-pool")
    monkeypatch.setenv("KVTARN_TOKEN", "the-token-of-this-pool")
    cache = cache_of(pool)
    judged, unjudged = cache.lookup(["a"]), cache.lookup(["a"])
    assert judged.outcomes() == ["miss"]
    wait_until(unjudged.done, "the pool answers")

    (pool.dir / "next").write_text("the-token-after-the-leak")
    (pool.dir / "next").rename(pool.dir / "token")
    wait_until(lambda: cache.probe(["a"]) is None, "the token is refused")

    later = [cache.lookup(["a"]), cache.load(["a"], [bytearray(1)]), cache.save(["a"], [b"A"])]
    for transfer in (judged, unjudged, *later, cache.refuse(1, LookupError("in doubt"))):
        assert transfer.being_written() == transfer.result() == [False]
        assert transfer.stopped_by() and transfer.call.ready() == 0
    assert account_of(later[1:2], "unavailable", 0, 1).outcome == "unavailable"
    cache.close()


@dataclasses.dataclass
class Section:
    length: int = 1
    port: int = 1
    novelty: object = None


def name_of(section: Section, **settings) -> str:
    settings = Settings(address="a", revision="r", **settings)
    facts = _identity.facts_of({"section": section}, ["section.port", *settings.harmless])
    return _identity.namespace(settings, "engine", "org/model", facts)


def test_only_a_setting_known_to_be_harmless_leaves_the_namespace_alone():
    assert name_of(Section()) == name_of(Section(port=2)) != name_of(Section(length=2))
    novelties = [None, 0, "0", False, [0], {"a": None}, {"a": Section()}, {"a": Section(length=2)}, int]
    assert len({name_of(Section(novelty=novelty)) for novelty in novelties}) == len(novelties)
    vouched = {"harmless": ["section.length"]}
    assert name_of(Section(), **vouched) == name_of(Section(length=2), **vouched)


def test_a_setting_that_cannot_be_compared_separates_servers(caplog):
    section = Section(novelty=lambda: None)
    assert name_of(section) != name_of(section)
    assert "section.novelty cannot be compared" in caplog.text


def test_a_server_that_can_share_with_no_other_stays_out_of_the_pool_and_counts_that(shared_pool):
    cache = cache_of(shared_pool, name_of(Section(novelty=lambda: None)))
    for transfer in (cache.save(["a"], [b"A"]), cache.lookup(["a"]), cache.load(["a"], [bytearray(1)])):
        assert transfer.outcomes() == ["unshared"]
    assert cache_of(shared_pool, name_of(Section(novelty="unique:"))).lookup(["a"]).outcomes() == ["miss"]


def test_packing_is_counted(shared_pool, namespace):
    cache, tally = cache_of(shared_pool, namespace), Tally()
    layout = kvtarn.Layout("bfloat16", planes=4, block_tokens=256, row=64)
    for key, state in (("even", bytes(layout.block_bytes)), ("noise", os.urandom(layout.block_bytes))):
        assert cache.save([key], [state], layout=layout).result() == [True]
        cache.count_packing(tally)
    assert tally.take() == {f"packing_bytes:{how}": [layout.block_bytes] for how in ("packed", "overflowed")}


def test_a_namespace_begins_with_its_tenant():
    assert name_of(Section()).startswith("default/model/engine/")
    assert name_of(Section(), tenant="chat").startswith("chat/model/engine/")
    with pytest.raises(ValueError, match="a tenant is"):
        name_of(Section(), tenant="chat/*")


def test_one_command_shows_what_separates_two_servers(tmp_path, caplog):
    def log_of(name: str, section: Section) -> str:
        caplog.clear()
        name_of(section)
        (tmp_path / name).write_text(f"noise\n{caplog.text}noise\n")
        return name

    def diff(*logs: str):
        command = [sys.executable, "-m", "kvtarn.engines", "diff", *logs]
        ended = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
        return ended.returncode, ended.stdout

    first = log_of("a", Section())
    assert diff(first, log_of("b", Section(length=2, port=2))) == (1, "section.length\n    a: 1\n    b: 2\n")
    assert diff(first, log_of("b", Section(port=2))) == (0, "Both servers use the same namespace.\n")
    assert diff(first, "absent") == (2, "")
    log_of("b", Section(novelty={"api_key": "hush"}))
    assert "hush" not in caplog.text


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
        assert cache.lookup(["a"]).result() == [False]
        assert "not answering" in caplog.text
    wait_until(
        lambda: cache.save(["c"], [b"C"]).result() == cache.lookup(["c"]).result() == [True], "it reconnects"
    )
    assert "answering again" in caplog.text


@pytest.mark.parametrize("failing", ["execute_model", "sample_tokens", "execute_dummy_batch"])
def test_a_worker_with_peers_runs_nothing_after_a_failure(failing):
    """They would take its part of the next step for the one that they still await."""
    ran, names = [], ["execute_model", "sample_tokens", "execute_dummy_batch"]
    worker, steps = SimpleNamespace(**dict.fromkeys(names, lambda work: ran.append(work()))), Steps()
    steps.stop_at_a_failure(worker)
    worker.execute_model(lambda: "sound")
    with pytest.raises(ZeroDivisionError):
        getattr(worker, failing)(lambda: 1 / 0)
    for name in names:
        with pytest.raises(RuntimeError, match="a step has failed"):
            getattr(worker, name)(lambda: "too late")
    assert ran == ["sound"] and steps.has_failed


@pytest.mark.parametrize("module", ["lmcache", "lmcache_vllm"])
def test_a_version_of_lmcache_that_is_not_known_is_refused_before_its_modules_are_missed(module, tmp_path):
    (package := tmp_path / "lmcache-0.6.0.dist-info").mkdir()
    (package / "METADATA").write_text("Metadata-Version: 2.1\nName: lmcache\nVersion: 0.6.0\n")
    command = [sys.executable, "-c", f"import kvtarn.engines.{module}"]
    ended = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    assert "was tested with LMCache 0.5.7.post1, and this is 0.6.0" in ended.stderr
