"""What the guard has LMCache hash for a request, and which requests it keeps out. `./dev test` runs this."""

import itertools
from pathlib import Path
from typing import Any
from unittest import mock

import pytest
import tiny_models
from edits import new_llama
from kvtarn.engines import lmcache_vllm
from kvtarn.engines.lmcache_vllm import GuardedLMCacheConnector
from lmcache.integration.vllm.lmcache_mp_metadata import LMCacheMPRequestState
from lmcache.integration.vllm.utils import mm_hash_to_token_values
from lmcache.v1.multiprocess.token_hasher import TokenHasher
from test_vllm_refusals import configured
from vllm import SamplingParams
from vllm.multimodal.inputs import MultiModalFeatureSpec, PlaceholderRange
from vllm.v1.request import Request, RequestStatus

CHUNK = 256


def bare_guard() -> Any:
    """One with no engine and no LMCache server."""
    guard = object.__new__(GuardedLMCacheConnector)
    guard.request_trackers, guard.lazy_offload = {}, False
    guard._harmless, guard._goes_without_lmcache = [], False
    guard.scheduler_adapter = mock.Mock(lmcache_tokens_per_chunk=CHUNK)
    guard._workers = mock.Mock(have_new_weights=lambda: False)
    return guard


def identifier(picture: int) -> str:
    return f"contents:{picture}:form"


def request_with(pictures: dict[int, int], tokens: list[int], length: int = 4) -> Request:
    """`pictures` are by their first tokens."""
    features = [
        MultiModalFeatureSpec(None, "image", identifier(n), PlaceholderRange(offset, length), mm_hash=str(n))
        for offset, n in pictures.items()
    ]
    return Request("request", tokens, SamplingParams(), None, mm_features=features)


def keys(request: Request, guard: Any = None) -> list[bytes]:
    tracker = (guard or bare_guard())._get_or_create_request_tracker(request)
    assert tracker.state == LMCacheMPRequestState.PREFETCHING
    return TokenHasher(CHUNK).compute_packed_chunk_hashes(tracker.packed_token_ids())


@pytest.fixture(scope="module")
def twins() -> tuple[int, int]:
    """Two pictures whose first tokens LMCache cannot tell apart."""
    seen: dict[tuple[int, ...], int] = {}
    firsts = ((seen.setdefault(mm_hash_to_token_values(identifier(n), 1), n), n) for n in itertools.count())
    return next((earlier, n) for earlier, n in firsts if earlier != n)


@pytest.mark.parametrize(("offset", "length"), [(2 * CHUNK - 1, 4), (CHUNK, 1), (CHUNK + 100, 1)])
def test_one_token_of_a_picture_separates_keys(twins: tuple[int, int], offset: int, length: int) -> None:
    text = [5] * 3 * CHUNK
    first, second = (keys(request_with({offset: picture}, text, length)) for picture in twins)
    assert first[0] == second[0] == keys(request_with({}, text))[0]
    assert first[1] != second[1] and first[2] != second[2]


def test_the_text_that_makes_room_for_a_pictures_hash_still_counts() -> None:
    texts = ([6 if n == changed else 5 for n in range(CHUNK)] for changed in range(20))
    assert len({keys(request_with({100: 1}, text))[0] for text in texts}) == 20


def test_keys_outlast_a_preemption_and_a_later_turn_with_another_picture() -> None:
    guard, request = bare_guard(), request_with({CHUNK + 9: 1}, [5] * (CHUNK + 20))
    keys(request, guard)
    request.append_output_token_ids([7] * CHUNK)
    answered = keys(request, guard)
    request.status = RequestStatus.PREEMPTED
    guard.request_trackers[request.request_id].state = LMCacheMPRequestState.READY
    later = request_with({CHUNK + 9: 1, 2 * CHUNK + 30: 2}, [*request.all_token_ids, *[5] * CHUNK])
    assert len(answered) == 2 and answered == keys(request, guard) == keys(later)[:2]


def test_a_prompt_with_no_room_for_a_pictures_hash_goes_without_lmcache() -> None:
    tracker = bare_guard()._get_or_create_request_tracker(request_with({CHUNK: 1}, [5] * (CHUNK + 7)))
    assert (tracker.state, tracker.max_offload_tokens) == (LMCacheMPRequestState.BYPASS_LMCACHE, 0)
    assert keys(request_with({CHUNK: 1}, [5] * (CHUNK + 8)))


def facts(model: Path, role: str = "kv_both") -> dict[str, str]:
    guard = bare_guard()
    guard._vllm_config = configured(model, role=role)
    guard._is_alone, guard._copies_in_step, guard._recurrent_groups = True, True, set()
    guard._adapter_facts = {}
    with mock.patch.object(lmcache_vllm, "vllm_layout_hints", return_value={}):
        return guard._facts({})


def test_the_seal_of_a_model_that_sees_is_one_for_all_roles_and_none_with_short_keys(tmp_path: Path) -> None:
    model = tiny_models.save_llava(tmp_path / "llava")
    assert facts(model, "kv_producer") == facts(model, "kv_consumer") == facts(model)
    assert "media" in facts(model) and "media" not in facts(new_llama(tmp_path / "llama"))
