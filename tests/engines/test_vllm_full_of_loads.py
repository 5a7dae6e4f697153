"""A cache that is full of loads, of which all or some fail, for each kind of window and recurrent state."""

import itertools
from pathlib import Path
from typing import Any

import pytest
import tiny_models
from harness import Pool
from kvtarn.engines._cache import Cache
from stepped_engine import SteppedEngine
from vllm_server import connector, new_prompt

PLAIN_ROPE = {"compilation_config": {"custom_ops": ["none"]}}
# What to change in each model, and in its engine.
MODELS: dict[str, tuple[dict[str, Any], dict[str, Any]]] = {
    "llama4_text": ({"attention_chunk_size": 256}, {"block_size": 32}),
    "gemma3_text": ({"sliding_window": 128}, {"block_size": 32}),
    "lfm2": ({}, {"block_size": 128} | PLAIN_ROPE),
    "qwen3_next": ({}, {"block_size": 384, "dtype": "bfloat16"}),
}
MOST_STEPS = 200


@pytest.mark.parametrize("kind", MODELS)
def test_every_request_is_answered_however_few_blocks_are_left(
    kind: str, tmp_path: Path, shared_pool: Pool, monkeypatch: pytest.MonkeyPatch
) -> None:
    changes, options = MODELS[kind]
    folder = tiny_models.save(tiny_models.build(kind, **changes), tmp_path / "model")
    settings = connector(
        shared_pool.address, wait_for_saves=True, timeout=60, lookup_timeout=60, staging_mib=64
    )
    prompts = [new_prompt(780, f"{kind} {n}") for n in range(4)]
    sizes = {"max_model_len": 800, "max_num_batched_tokens": 800, "enable_prefix_caching": True}
    with SteppedEngine(folder, settings, **sizes | options) as engine:
        blocks, planner = engine.scheduler.kv_cache_manager.block_pool, engine.scheduler.connector._planner
        allocate, taken = blocks.get_new_blocks, []

        def counted(count: int, *arguments: Any, **named: Any) -> Any:
            taken.append(count)
            return allocate(count, *arguments, **named)

        with monkeypatch.context() as patches:
            patches.setattr(blocks, "get_new_blocks", counted)
            computed = [engine.ask(prompt).token for prompt in prompts]
        one_prompt = sum(taken) // len(prompts)
        load, fails = Cache.load, itertools.cycle([False])

        def evicted(cache: Cache, keys: list[bytes], *arguments: Any, **named: Any) -> Any:
            suffix = b" evicted" if next(fails) else b""
            return load(cache, [key + suffix for key in keys], *arguments, **named)

        monkeypatch.setattr(Cache, "load", evicted)
        for quarters, pattern in itertools.product((4, 5, 7, 9), ([True], [True, False])):
            engine.forget()
            fails = itertools.cycle(pattern)
            withheld = allocate(blocks.get_num_free_blocks() - one_prompt * quarters // 4)
            names = [engine.add(prompt) for prompt in prompts]
            engine.wait_for_lookups()
            engine.step()
            assert planner.loading() + planner.loaded_and_waiting()
            for _ in range(MOST_STEPS):
                engine.step()
                while planner.loading():  # Steps that wait for the pool are not counted.
                    engine.step()
            assert not engine.scheduler.has_unfinished_requests(), (quarters, pattern)
            assert [engine.finish(name).token for name in names] == computed
            blocks.free_blocks(withheld)
