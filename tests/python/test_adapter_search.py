"""How vLLM's adapter finds a hit, and what that costs the pool. It needs no engine."""

import time
from collections.abc import Callable, Iterable, Iterator
from unittest import mock

import pytest
from harness import PATIENCE_S, Pool, all_paused, wait_until
from kvtarn.engines import _search
from kvtarn.engines._cache import Cache, Settings
from kvtarn.engines._parts import Group, Keeps, Layout, Part
from kvtarn.engines._search import Search

CHUNK, HEADS = 256, 8
Layers = tuple[Group, Callable[[int], int]]
FULL: Layers = Group(Keeps.ALL, 16, {}), lambda _: 0
STATE: Layers = Group(Keeps.STATE, CHUNK, {}), lambda tokens: tokens - 1


def window(size: int) -> Layers:
    return Group(Keeps.WINDOW, 16, {}), lambda tokens: max(0, tokens - size + 1)


MODELS = {
    "full attention": [FULL],
    "windows beside it": [window(1024)] * 5 + [FULL],
    "a window that begins inside a chunk": [window(384), FULL],
    "only windows": [window(512)],
    "recurrent": [STATE] * 3 + [FULL],
}


class Prompt:
    """One long prompt, in a namespace of its own."""

    def __init__(self, cache: Cache, layers: list[Layers]) -> None:
        self.cache = cache
        self.layout = Layout([group for group, _ in layers], [skips for _, skips in layers], CHUNK, 16)

    def keys(self, part: Part) -> list[bytes]:
        return [f"{part} {head}".encode() for head in range(HEADS)]

    def keys_for(self, chunks: int) -> list[bytes]:
        parts = (
            part for group in range(len(self.layout.groups)) for part in self.layout.needed(group, chunks)
        )
        return [key for part in parts for key in self.keys(part)]

    def save(self, keys: Iterable[bytes]) -> None:
        listed = list(keys)
        assert all(self.cache.save(listed, [b"state"] * len(listed)).result())

    def search(self, chunks: int) -> Search:
        return Search(self.cache, self.layout, self.keys, chunks * CHUNK, chunks)


def hit_of(search: Search, local_chunks: int = 0) -> int:
    wait_until(lambda: search.is_answered(local_chunks * CHUNK, time.monotonic() + 1), "the pool answers")
    return search.reach(local_chunks * CHUNK).hit


def grow_stale(search: Search) -> None:
    search._asked_at -= 2 * _search.FRESH_S


@pytest.fixture
def cache(shared_pool: Pool, namespace: str, monkeypatch: pytest.MonkeyPatch) -> Iterator[Cache]:
    monkeypatch.setattr(_search, "FRESH_S", 3600)
    settings = Settings(
        address=shared_pool.address, revision="r", timeout=PATIENCE_S, lookup_timeout=PATIENCE_S
    )
    yield (made := Cache(settings, namespace))
    made.close()


@pytest.fixture(params=MODELS)
def prompt(request: pytest.FixtureRequest, cache: Cache) -> Prompt:
    return Prompt(cache, MODELS[request.param])


def test_a_miss_or_a_hit_asks_for_one_object_of_each_chunk(
    prompt: Prompt, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(prompt.cache, "lookup", lookup := mock.Mock(wraps=prompt.cache.lookup))
    for saved, local in [(0, 0), (15, 0), (15, 15)]:
        prompt.save(prompt.keys_for(saved))
        lookup.reset_mock()
        assert hit_of(prompt.search(15), local) == saved
        assert 0 < sum(len(call.args[0]) for call in lookup.call_args_list) <= 15


def test_a_next_turn_hits_where_the_last_one_ended(prompt: Prompt) -> None:
    for saved in (1, 9, 14):
        prompt.save(prompt.keys_for(saved))
        assert hit_of(prompt.search(15)) == hit_of(prompt.search(15), local_chunks=1) == saved


def test_a_hit_falls_back_to_an_earlier_checkpoint(cache: Cache) -> None:
    prompt = Prompt(cache, MODELS["windows beside it"])
    prompt.save({*prompt.keys_for(5), *prompt.keys_for(14)})
    assert hit_of(search := prompt.search(12)) == 5 and search.reach(0).shared == 12


def test_a_request_that_has_waited_sees_what_was_saved_meanwhile(prompt: Prompt) -> None:
    assert hit_of(search := prompt.search(15)) == 0
    prompt.save(prompt.keys_for(15))
    assert hit_of(search) == 0
    grow_stale(search)
    assert hit_of(search) == 15


def test_a_request_is_held_back_for_only_one_such_check(cache: Cache, shared_pool: Pool) -> None:
    hit_of(search := Prompt(cache, [FULL]).search(3))
    for may_go_on in (False, True):
        grow_stale(search)
        with all_paused(shared_pool):
            assert search.is_answered(0, time.monotonic()) == may_go_on
        assert hit_of(search) == 0


def test_a_hit_that_is_not_read_asks_for_all_its_objects_only_now_and_then(
    prompt: Prompt, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(_search, "WARM_S", 3600)
    _search._warmth.cache_clear()
    prompt.save(prompt.keys_for(15))
    assert hit_of(search := prompt.search(15), local_chunks=15) == 15
    monkeypatch.setattr(prompt.cache, "lookup", lookup := mock.Mock(wraps=prompt.cache.lookup))
    search.keep_warm(15)
    assert not lookup.called
    for key in prompt.keys_for(15):
        _search._warmth(key).all_asked_at -= 3600
    for _ in range(2):
        search.keep_warm(15)
    asked = [key for call in lookup.call_args_list for key in call.args[0]]
    assert sorted(asked) == sorted(prompt.keys_for(15))


def test_a_request_waits_for_saves_under_way_as_long_as_they_are_worth(
    prompt: Prompt, shared_pool: Pool
) -> None:
    searches: list[Search] = []

    def waits(worth_s: float) -> bool:
        hit_of(searches[-1])
        return searches[-1].awaits_saves(0, lambda first, end: worth_s)

    def a_new_one_waits() -> bool:
        searches.append(prompt.search(3))
        return waits(PATIENCE_S)

    assert not a_new_one_waits()
    with shared_pool.paused(*shared_pool.names("node")):
        saving = prompt.cache.save(keys := prompt.keys_for(3), [b"state"] * len(keys))
        wait_until(a_new_one_waits, "the saves have begun")
        assert hit_of(searches[-1]) == 0 and not waits(0)
    wait_until(lambda: not waits(PATIENCE_S), "the saves have ended")
    assert searches[-1].reach(0).hit == 3 and all(saving.result())


def test_a_chunks_objects_are_asked_for_in_turn(cache: Cache) -> None:
    prompt = Prompt(cache, [FULL])
    prompt.save(prompt.keys_for(1)[1:])
    for _ in range(3):
        assert sum(hit_of(prompt.search(1)) for _ in range(HEADS)) == HEADS - 1


def save_tail(prompt: Prompt, first_token: int, end_token: int) -> None:
    prompt.save(key for part in prompt.layout.tail(first_token, end_token) for key in prompt.keys(part))


def tokens_hit(prompt: Prompt, tokens: int, local_tokens: int = 0) -> int:
    search = Search(prompt.cache, prompt.layout, prompt.keys, tokens, tokens // CHUNK)
    wait_until(lambda: search.is_answered(local_tokens, time.monotonic() + 1), "the pool answers")
    return search.hit_tokens(local_tokens)


@pytest.mark.parametrize("layers", [[FULL], [FULL, (Group(Keeps.ALL, 8, {}), FULL[1])]])
def test_a_hit_goes_on_through_a_tail_as_far_as_the_prompt_does(cache: Cache, layers: list[Layers]) -> None:
    prompt, chunks = Prompt(cache, layers), 3 * CHUNK
    prompt.save(prompt.keys_for(3))
    save_tail(prompt, chunks, chunks + 5 * 16 + 3)
    assert tokens_hit(prompt, 9 * CHUNK) == tokens_hit(prompt, chunks + 200) == chunks + 5 * 16
    assert tokens_hit(prompt, chunks + 2 * 16 + 15) == chunks + 2 * 16
    assert tokens_hit(prompt, 9 * CHUNK, local_tokens=chunks + 16) == chunks + 5 * 16


def test_a_tail_counts_only_behind_all_that_comes_before_it(cache: Cache) -> None:
    prompt, chunks = Prompt(cache, [FULL]), 3 * CHUNK
    prompt.save(prompt.keys_for(2))
    save_tail(prompt, chunks, chunks + 16)
    save_tail(prompt, chunks + 32, chunks + 64)
    assert tokens_hit(prompt, 9 * CHUNK) == 2 * CHUNK
    assert tokens_hit(prompt, 9 * CHUNK, local_tokens=chunks) == chunks + 16
    assert tokens_hit(prompt, 9 * CHUNK, local_tokens=chunks + 32) == chunks + 64


def test_only_a_hit_that_needs_no_checkpoint_and_has_a_chunk_asks_for_a_tail(prompt: Prompt) -> None:
    assert not prompt.layout.tail(0, 9 * CHUNK)
    assert len(prompt.layout.tail(CHUNK, 9 * CHUNK)) == (0 if prompt.layout.has_checkpoints else 15)


def test_a_request_may_go_on_without_its_tail(cache: Cache, shared_pool: Pool) -> None:
    prompt = Prompt(cache, [FULL])
    prompt.save(prompt.keys_for(1))
    save_tail(prompt, CHUNK, CHUNK + 16)
    search = prompt.search(2)
    wait_until(search._lookups[0].done, "the chunks have been looked up")
    with all_paused(shared_pool):
        assert not search.is_answered(0, time.monotonic())
        assert search.is_answered(0, time.monotonic(), awaits_tail=False) and search.hit_tokens(0) == CHUNK
    assert hit_of(search) == 1 and search.hit_tokens(0) == CHUNK + 16
