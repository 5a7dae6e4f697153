"""What separates SGLang's servers, and an answer from the pool. `./dev test` runs this file."""

import itertools
import shutil
from pathlib import Path
from typing import Any

import pytest
import test_sglang
from edits import add_yarn, edit, edit_later, new_llama, swap_two_words
from harness import Pool, wait_until
from test_sglang import attach, backend, configure, device_pool, host_pool, overriding
from test_sglang_server import Server
from vllm_server import agree, new_prompt

extra, unchanged_weights = test_sglang.extra, test_sglang.unchanged_weights
Extra = dict[str, Any]


def namespace(extra: Extra, **arguments: Any) -> str:
    storage = backend(host_pool(device_pool()), extra, {name: str(path) for name, path in arguments.items()})
    storage.close()
    return storage._cache.namespace


@pytest.mark.parametrize("file", ["config.json", "hf_quant_config.json", "preprocessor_config.json"])
def test_an_edit_in_the_models_folder_separates_servers(extra: Extra, tmp_path: Path, file: str) -> None:
    edit((model := new_llama(tmp_path / "model")) / file, rms_norm_eps=1e-5)
    before = namespace(extra, model_path=model)
    (model / "README.md").write_text("This reaches no model.")
    assert namespace(extra, model_path=model) == before
    edit(model / file, rms_norm_eps=1e-3)
    assert namespace(extra, model_path=model) != before


def test_the_served_name_does_not_separate_servers_but_the_weights_and_the_pages_format_do(
    extra: Extra, tmp_path: Path
) -> None:
    def served_as(name: str, format_: str = "dtype_bfloat16") -> str:
        arguments = {"model_path": str(model), "served_model_name": name}
        storage = backend(host_pool(device_pool()), extra, arguments, model_name=f"{name}-{format_}")
        storage.close()
        return storage._cache.namespace

    model = new_llama(tmp_path / "model")
    before = served_as("chat")
    assert served_as("chat-eu") == before != served_as("chat", "dtype_float8_e5m2")
    weights = model / "model.safetensors"
    weights.write_bytes(weights.read_bytes()[::-1])
    assert served_as("tuned") != before


def test_an_edit_of_a_drafts_configuration_separates_servers(extra: Extra, tmp_path: Path) -> None:
    draft = new_llama(tmp_path / "draft")
    before = namespace(extra, speculative_draft_model_path=draft)
    assert namespace(extra, speculative_draft_model_path=draft) == before
    add_yarn(draft)
    assert namespace(extra, speculative_draft_model_path=draft) != before


def test_an_edit_of_the_scales_for_quantization_separates_servers(extra: Extra, tmp_path: Path) -> None:
    edit(scales := tmp_path / "scales.json", kv_cache={"scaling_factor": {"0": {"0": 1.0}}})
    before = namespace(extra, quantization_param_path=scales)
    assert namespace(extra, quantization_param_path=scales) == before
    edit(scales, kv_cache={"scaling_factor": {"0": {"0": 2.0}}})
    assert namespace(extra, quantization_param_path=scales) != before


@pytest.mark.parametrize("file", ["model/hf_quant_config.json", "scales.json"])
def test_a_server_that_meets_an_edit_as_it_starts_shares_nothing(
    extra: Extra, tmp_path: Path, file: str
) -> None:
    files = {"model_path": new_llama(tmp_path / "model"), "quantization_param_path": tmp_path / "scales.json"}
    edit(tmp_path / "scales.json", scale=1.0)
    edit(tmp_path / file, scale=1.0)
    before = namespace(extra, **files)
    configure(**{name: str(path) for name, path in files.items()})
    edit_later(tmp_path / file, scale=2.0)
    (storage := attach(host_pool(device_pool()), extra)).close()
    assert storage._cache.namespace not in (before, namespace(extra, **files))


def test_a_tokenizer_counts_by_its_files_and_its_mode(extra: Extra, tmp_path: Path) -> None:
    copy = shutil.copytree(words := new_llama(tmp_path / "words"), tmp_path / "copy")
    before = namespace(extra, tokenizer_path=words)
    assert namespace(extra, tokenizer_path=copy) == before
    assert namespace(extra, tokenizer_path=words, tokenizer_mode="slow") != before
    swap_two_words(words)
    assert namespace(extra, tokenizer_path=words) != before


@pytest.mark.parametrize(
    ("arguments", "reason"),
    [
        ({}, "has no radix cache"),
        ({"disaggregation_decode_enable_offload_kvcache": True}, "has no radix cache"),
        ({"disaggregation_decode_enable_radix_cache": True}, "decodes with a radix cache"),
    ],
    ids=str,
)
def test_no_decoder_can_count_on_a_hit_past_an_image(extra: Extra, arguments: Extra, reason: str) -> None:
    """A decoder asks for a hit's length by a call of its own, which is not cut short before an image."""
    gemma = overriding(use_bidirectional_attention="vision") | {"attention_backend": "triton"}
    with pytest.raises(ValueError, match=f"kvtarn.*{reason}"):
        backend(host_pool(device_pool()), extra, gemma | {"disaggregation_mode": "decode"} | arguments)


def test_weights_from_a_daemon_that_outlives_the_server_are_refused_unless_vouched_for(extra: Extra) -> None:
    namespace(extra, weight_cache_mode="daemon")  # This one ends with its server.
    with pytest.raises(ValueError, match="kvtarn.*weights from a daemon"):
        namespace(extra, weight_cache_mode="client")
    extra["kvtarn"]["harmless"] = ["copied_weights"]
    namespace(extra, weight_cache_mode="client")


def test_a_server_restores_a_prompt_until_its_model_is_edited(tmp_path: Path, shared_pool: Pool) -> None:
    model, seeds = new_llama(tmp_path / "model"), itertools.count()
    with Server(model, tmp_path / "before.log", shared_pool, patience_s=60) as server:
        wait_until(server.is_up, "SGLang is up", timeout=600)

        def restored_prompt() -> list[int] | None:
            """SGLang does not say when it has saved a prompt. Whatever hits, the answer must be right."""
            computed = server.ask(prompt := new_prompt(1030, next(seeds)))
            server.ask(new_prompt(9, "gives the save some time"))
            server.forget()
            assert computed.cached_tokens == 0 and agree(restored := server.ask(prompt), computed)
            return prompt if restored.cached_tokens == 1024 else None

        prompt = wait_until(restored_prompt, "a whole prompt is restored", timeout=600)
        old = server.ask(prompt)
    add_yarn(model)
    with Server(model, tmp_path / "after.log", shared_pool, patience_s=60) as server:
        wait_until(server.is_up, "SGLang is up", timeout=600)
        answer = server.ask(prompt)
        assert agree(answer, server.ask(prompt, cache_salt="computed afresh")) and not agree(answer, old)
        assert answer.cached_tokens == 0
