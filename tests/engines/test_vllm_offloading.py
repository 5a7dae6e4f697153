"""A load into blocks that vLLM's offloading has yet to copy out. `./dev test` runs this file."""

from pathlib import Path

import pytest
import tiny_models
from harness import Pool
from offloading_on_cpu import HeldCopies
from stepped_engine import SteppedEngine
from test_vllm_combined import OFFLOADING, combined
from vllm_server import BLOCK, connector, new_prompt


def test_a_load_does_not_overwrite_what_offloading_has_yet_to_copy(
    tmp_path: Path, shared_pool: Pool, monkeypatch: pytest.MonkeyPatch
) -> None:
    folder = tiny_models.save(tiny_models.build("llama"), tmp_path / "model")
    extra = {"cpu_bytes_to_use": 18 << 20, "spec_name": "HeldOnCpu", "spec_module_path": "offloading_on_cpu"}
    ours = connector(shared_pool.address, wait_for_saves=True, timeout=60, lookup_timeout=60, staging_mib=16)
    settings = combined(ours, OFFLOADING | {"kv_connector_extra_config": extra})
    # The long prompt's load takes six of seven blocks. The others are too short for the pool.
    long, short = new_prompt(6 * BLOCK + 9, "loaded"), [new_prompt(BLOCK + 1, f"short {n}") for n in range(3)]
    with SteppedEngine(
        folder, settings, block_size=BLOCK, max_model_len=7 * BLOCK, num_gpu_blocks_override=8
    ) as engine:
        engine.ask(long)
        engine.forget()

        monkeypatch.setattr(HeldCopies, "are_held", True)
        computed = [engine.ask(prompt).token for prompt in short]
        assert engine.ask(long).cached_tokens == 6 * BLOCK
        monkeypatch.undo()
        engine.forget()

        offloaded = [engine.ask(prompt) for prompt in short]
        assert [answer.cached_tokens for answer in offloaded] == [BLOCK] * 3
        assert [answer.token for answer in offloaded] == computed
