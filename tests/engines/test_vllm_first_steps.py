"""State is used only if its name is true in the step that uses it. Each race is forced, a step at a time."""

import itertools
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import async_on_cpu
import pytest
import tiny_models
from harness import Pool
from stepped_engine import SteppedEngine
from test_vllm_reuse import settings
from vllm import SamplingParams
from vllm.lora.request import LoRARequest
from vllm.platforms.cpu import CpuPlatform
from vllm.v1.request import Request, RequestStatus
from vllm_server import CHUNK, new_prompt

NUMBERS = itertools.count(1)


@pytest.fixture(scope="module", params=[False, True], ids=["one step in flight", "two"])
def engine(
    request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory, shared_pool: Pool
) -> Iterator[SteppedEngine]:
    model = tiny_models.save(tiny_models.build("llama"), tmp_path_factory.mktemp("model"))
    options = {"dtype": "bfloat16", "enable_lora": True, "async_scheduling": request.param}
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("VLLM_RELOAD_MODE", "layerwise")
        # So that the plug-in does not outlive these tests.
        patch.setattr(CpuPlatform, "check_and_update_config", CpuPlatform.check_and_update_config)
        if request.param:
            async_on_cpu.install()
        with SteppedEngine(model, settings(shared_pool), **options) as made:
            yield made


def tokens(engine: SteppedEngine, prompts: list[list[int]], cached: int, **options: Any) -> list[int]:
    engine.forget()
    answers = [engine.finish(engine.add(prompt, **options)) for prompt in prompts]
    assert {answer.cached_tokens for answer in answers} == {cached}
    return [answer.token for answer in answers]


def loading(engine: SteppedEngine, prompts: list[list[int]], **options: Any) -> list[str]:
    """Requests that have a hit in the pool, and have run no step."""
    tokens(engine, prompts, 0, **options)
    engine.forget()
    names = [engine.add(prompt, **options) for prompt in prompts]
    engine.wait_for_lookups()
    engine.step()
    assert {one.status for one in engine.scheduler.requests.values()} == {
        RequestStatus.WAITING_FOR_REMOTE_KVS
    }
    return names


def new_prompts() -> list[list[int]]:
    return [new_prompt(CHUNK + 1, f"first steps {next(NUMBERS)}") for _ in range(3)]


@pytest.mark.parametrize("is_announced", [True, False])
def test_a_load_does_not_outlive_its_adapter(
    engine: SteppedEngine, is_announced: bool, tmp_path: Path
) -> None:
    """Unannounced, the worker reads the new files in the very step that would use the load."""
    adapter = LoRARequest("tuned", next(NUMBERS), str(tiny_models.save_adapter(tmp_path / "tuned", seed=1)))
    engine.core.add_lora(adapter)
    names = loading(engine, prompts := new_prompts(), lora_request=adapter)
    tiny_models.save_adapter(tmp_path / "tuned", seed=2)
    engine.core.remove_lora(adapter.lora_int_id)
    if is_announced:
        engine.core.add_lora(adapter)
    answers = [engine.finish(name) for name in names]
    assert [answer.token for answer in answers] == tokens(engine, prompts, 0, lora_request=adapter)
    assert not any(answer.cached_tokens for answer in answers)
    tokens(engine, prompts, CHUNK, lora_request=adapter)


@pytest.mark.parametrize("has_version", [True, False])
def test_nor_its_weights(engine: SteppedEngine, has_version: bool, tmp_path: Path) -> None:
    names = loading(engine, prompts := new_prompts())
    trained = tiny_models.save(tiny_models.build("llama", seed=next(NUMBERS)), tmp_path / "trained")
    engine.core.collective_rpc("reload_weights", kwargs={"weights_path": str(trained)})
    if has_version:
        engine.core.set_weight_version("trained")
    answers = [engine.finish(name) for name in names]
    engine.core.set_weight_version("trained")
    assert [answer.token for answer in answers] == tokens(engine, prompts, 0)
    assert not any(answer.cached_tokens for answer in answers)
    tokens(engine, prompts, CHUNK)


def test_a_streamed_request_shares_no_hash_with_a_plain_one(engine: SteppedEngine) -> None:
    options = {"block_hasher": engine.core.request_block_hasher}
    plain, streamed = (
        Request(
            f"in parts: {parts}", new_prompt(CHUNK, 0), SamplingParams(), None, resumable=parts, **options
        )
        for parts in (False, True)
    )
    for request in (plain, streamed):
        engine.scheduler.connector.on_new_request(request)
        engine.scheduler.connector.request_finished(request, [])
    assert plain.block_hashes and set(plain.block_hashes).isdisjoint(streamed.block_hashes)
