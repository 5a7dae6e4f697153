"""Loads that fail while they fill vLLM's cache. `./dev test` runs this file."""

from pathlib import Path
from typing import Any

import pytest
import tiny_models
from harness import Pool
from kvtarn.engines._cache import Cache
from stepped_engine import SteppedEngine
from vllm_server import connector, new_prompt


def test_failed_loads_of_windows_do_not_wait_for_each_others_blocks(
    tmp_path: Path, shared_pool: Pool, monkeypatch: pytest.MonkeyPatch
) -> None:
    folder = tiny_models.save(tiny_models.build("mistral", sliding_window=128), tmp_path / "model")
    settings = connector(
        shared_pool.address, wait_for_saves=True, timeout=60, lookup_timeout=60, staging_mib=16
    )
    prompts = [new_prompt(1030, f"failed {n}") for n in range(8)]
    # A load takes the four blocks of a window, and computing a prompt takes 33.
    sizes = {"block_size": 32, "max_model_len": 1056, "max_num_batched_tokens": 1056}
    with SteppedEngine(folder, settings, num_gpu_blocks_override=41, **sizes) as engine:
        computed = [engine.ask(prompt).token for prompt in prompts]
        engine.forget()

        load = Cache.load

        def evicted(cache: Cache, keys: list[bytes], *arguments: Any, **options: Any) -> Any:
            return load(cache, [key + b" evicted" for key in keys], *arguments, **options)

        monkeypatch.setattr(Cache, "load", evicted)
        names = [engine.add(prompt) for prompt in prompts]
        engine.wait_for_lookups()
        engine.step()
        planner = engine.scheduler.connector._planner
        assert len(planner.loading() + planner.loaded_and_waiting()) > 2
        for _ in range(100):
            engine.step()
            while planner.loading():  # Steps that wait for the pool are not counted.
                engine.step()
        assert not engine.scheduler.has_unfinished_requests()
        assert [engine.finish(name).token for name in names] == computed
