"""What separates vLLM's servers, and an answer from the pool. `./dev test` runs this file."""

import importlib
import shutil
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest
import tiny_models
import torch
import vllm
from edits import add_yarn, edit, edit_later, new_llama, swap_two_words
from harness import Pool
from kvtarn.engines._parts import Group, Keeps, Layout
from kvtarn.engines.vllm import _settings
from kvtarn.engines.vllm._reuse import check_model
from test_vllm_refusals import configured
from vllm.config import SpeculativeConfig
from vllm.model_executor.models.transformers import utils as transformers_utils
from vllm_server import AS_ON_A_GPU, Server, agree, connector, new_prompt, running


def namespace(model: Path, draft: Path | None = None, meets_edit: Path | None = None, **options: Any) -> str:
    config, layout = (
        configured(model, **options),
        Layout([Group(Keeps.ALL, 128, {})], [lambda _: 0], 256, 128),
    )
    if draft is not None:  # Only now, since later versions refuse to speculate on the kernels of 0.32.
        config.speculative_config = SpeculativeConfig(
            method="draft_model",
            model=str(draft),
            num_speculative_tokens=3,
            target_model_config=config.model_config,
            target_parallel_config=config.parallel_config,
        )
    if meets_edit is not None:
        edit_later(meets_edit, scale=2.0)
    settings = _settings.VllmSettings.parse(config.kv_transfer_config.kv_connector_extra_config)
    return _settings.namespace(settings, config, layout, [])


@pytest.mark.parametrize("file", ["config.json", "hf_quant_config.json", "modeling_llama.py"])
def test_an_edit_in_the_models_folder_separates_servers(tmp_path: Path, file: str) -> None:
    edit((model := new_llama(tmp_path / "model")) / file, rms_norm_eps=1e-5)
    before = namespace(model)
    (model / "README.md").write_text("This reaches no model.")
    edit(model / "generation_config.json", temperature=0.3, do_sample=True)
    assert namespace(model) == before
    edit(model / file, rms_norm_eps=1e-3)
    assert namespace(model) != before


@pytest.mark.parametrize("file", ["config.json", "quantize_config.json"])
def test_an_edit_in_a_drafts_folder_separates_servers(tmp_path: Path, file: str) -> None:
    model, draft = new_llama(tmp_path / "model"), new_llama(tmp_path / "draft")
    before = namespace(model, draft)
    assert namespace(model, draft) == before
    edit(draft / file, rms_norm_eps=1e-3)
    assert namespace(model, draft) != before


def test_an_edit_of_a_file_that_a_setting_names_separates_servers(tmp_path: Path) -> None:
    model, scales = new_llama(tmp_path / "model"), tmp_path / "scales.json"
    edit(scales, scale=1.0)
    before = namespace(model, hf_overrides={"quantization_config_file": str(scales)})
    assert namespace(model, hf_overrides={"quantization_config_file": str(scales)}) == before
    edit(scales, scale=2.0)
    assert namespace(model, hf_overrides={"quantization_config_file": str(scales)}) != before


@pytest.mark.parametrize("file", ["model/hf_quant_config.json", "scales.json"])
def test_a_server_that_meets_an_edit_as_it_starts_shares_nothing(tmp_path: Path, file: str) -> None:
    model, named = new_llama(tmp_path / "model"), {"quantization_config_file": str(tmp_path / "scales.json")}
    edit(tmp_path / "scales.json", scale=1.0)
    edit(tmp_path / file, scale=1.0)
    before = namespace(model, hf_overrides=named)
    during = namespace(model, meets_edit=tmp_path / file, hf_overrides=named)
    assert during not in (before, namespace(model, hf_overrides=named))


def test_a_tokenizer_counts_by_its_files_and_its_mode(tmp_path: Path) -> None:
    model = new_llama(tmp_path / "model")
    words, copy = (str(shutil.copytree(model, tmp_path / name)) for name in ("words", "copy"))
    before = namespace(model, tokenizer=words)
    assert namespace(model, tokenizer=copy) == before
    assert namespace(model, tokenizer=words, tokenizer_mode="slow") != before
    swap_two_words(Path(words))
    assert namespace(model, tokenizer=words) != before


def test_the_role_does_not_separate_servers_of_a_model_that_sees(tmp_path: Path) -> None:
    model = tiny_models.save_llava(tmp_path / "model")
    assert len({namespace(model, role=role) for role in ("kv_producer", "kv_consumer", "kv_both")}) == 1


def test_phimoe_is_refused_where_its_scale_would_follow_the_batch(tmp_path: Path) -> None:
    model = tiny_models.save(built := tiny_models.build("phimoe"), tmp_path / "model")
    if fix_rope := getattr(transformers_utils, "maybe_disable_dynamic_rope_update", None):  # After 0.32.
        fix_rope(built, configured(model, model_impl="transformers"))

    def angles_of_token_100(beside: int) -> list[float]:
        return built.model.rotary_emb(torch.ones(1), torch.tensor([[100, beside]]))[0][0, 0].tolist()

    assert (
        angles_of_token_100(beside=0) == angles_of_token_100(beside=1023) != angles_of_token_100(beside=1024)
    )
    with pytest.raises(ValueError, match="kvtarn.*Add --max-model-len 1024"):
        check_model(configured(model, model_impl="transformers"), [])
    check_model(configured(model, model_impl="transformers", max_model_len=1024), [])


@pytest.mark.parametrize("kind", ["deepseek_v2", "lfm2"])
def test_a_model_that_the_cpus_rope_kernel_gets_wrong_is_refused_with_it(tmp_path: Path, kind: str) -> None:
    model = tiny_models.save(tiny_models.build(kind), tmp_path / "model")
    with pytest.raises(ValueError, match="kvtarn.*RoPE kernel for CPUs"):
        check_model(configured(model, enable_prefix_caching=True), [])
    plain = {"custom_ops": ["none"]}
    check_model(configured(model, enable_prefix_caching=True, compilation_config=plain), [])


@pytest.mark.skipif(vllm.__version__.startswith("0.32."), reason="LMCache runs in this version")
def test_the_guard_refuses_a_vllm_in_which_lmcache_cannot_start() -> None:
    with pytest.raises(ImportError, match="kvtarn.*Install vLLM 0.32.0"):
        importlib.import_module("kvtarn.engines.lmcache_vllm")


def test_a_server_restores_a_prompt_until_its_model_is_edited(tmp_path: Path, shared_pool: Pool) -> None:
    model, prompt = new_llama(tmp_path / "model"), new_prompt(1030, "edited")
    settings = connector(
        shared_pool.address, wait_for_saves=True, timeout=60, lookup_timeout=60, staging_mib=16
    )

    def start(log: str) -> Any:
        return running(Server(model, tmp_path / log, settings, "--dtype=float32", **AS_ON_A_GPU))

    with start("before.log") as (server,):
        old = server.ask(prompt)
        server.forget()
        restored = server.ask(prompt)
        assert (old.cached_tokens, restored.cached_tokens) == (0, 1024) and agree(restored, old)
    add_yarn(model)
    with start("after.log") as (server,):
        answer = server.ask(prompt)
        assert agree(answer, server.ask(prompt, cache_salt="computed afresh")) and not agree(answer, old)
        assert answer.cached_tokens == 0


def test_a_token_file_that_is_emptied_before_the_first_request_fails_none(
    tmp_path: Path, make_pool: Callable[..., Pool]
) -> None:
    pool, file = make_pool(meta=1, nodes=2, token="the-token-of-this-pool"), tmp_path / "token"
    file.write_text(pool.token("--write=default/*"))
    model, settings = new_llama(tmp_path / "model"), connector(pool.address, staging_mib=16)
    variables = AS_ON_A_GPU | {"KVTARN_TOKEN": "", "KVTARN_TOKEN_FILE": str(file)}
    with running(Server(model, tmp_path / "log", settings, "--dtype=float32", **variables)) as (server,):
        file.write_text("")
        assert server.ask(new_prompt(600, "first")).tokens
