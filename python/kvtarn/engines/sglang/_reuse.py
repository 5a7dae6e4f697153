"""Which servers may reuse a prefix from the pool.

A backend is given SGLang's hashes of pages, and never sees a request. So a server on which the hashes of any
request could fail to name its state is refused as a whole.
"""

from collections.abc import Sequence
from typing import NoReturn

from sglang.srt.arg_groups.model_override_base import model_config_of
from sglang.srt.configs.model_config import ModelImpl
from sglang.srt.model_executor.model_runner_components.weight_updater import WeightUpdater
from sglang.srt.model_executor.weight_checker import WeightChecker
from sglang.srt.model_loader.utils import get_resolved_model_impl
from sglang.srt.runtime_context import get_context

from kvtarn.engines import _rope, _weights

# SGLang need not change `weight_version` in any of these.
for _method in (
    "begin_weight_update",
    "load_weights_from_distributed",
    "update_weights_from_disk",
    "update_weights_from_ipc",
    "update_weights_from_tensor",
):
    _weights.watch(WeightUpdater, _method)
# /weights_checker fills them with noise, to test a later update.
_weights.watch(WeightChecker, "_reset_tensors")


def check_server(harmless: Sequence[str]) -> None:
    context = get_context()
    server, model = context.resolved_server_args_dict(), model_config_of(context.server_args)
    text = model.hf_text_config.to_dict()

    # SGLang records a new backend only after it has made it, and a detached one at once.
    detached = any("hicache_storage_backend" in fields for _, fields in context.overrides_log())
    if server["hicache_storage_backend"] != "dynamic" or detached:
        _refuse("was started without this backend, and its weights may have changed since")
    if server["enable_memory_saver"] and not server["enable_weights_cpu_backup"]:
        _refuse("may discard its weights. Add --enable-weights-cpu-backup")
    if server["load_format"] == "remote_instance" and "copied_weights" not in harmless:
        _refuse(
            "copies its weights from a peer, which may have replaced those that the revision names. If "
            'its peers never do, add "copied_weights" to "harmless"'
        )
    if server.get("weight_cache_mode") == "client" and "copied_weights" not in harmless:
        _refuse(
            "takes its weights from a daemon, which may have read them before the revision changed. If "
            'the daemon restarts with each new revision, add "copied_weights" to "harmless"'
        )
    if server["lora_paths"]:
        _refuse(
            "has --lora-paths, whose adapters SGLang names by their paths and not by their contents. Load "
            "them with /load_lora_adapter, which gives each a name of its own"
        )
    if server["trust_mm_content_hashes"]:
        _refuse("takes a client's word for what an image holds. Leave out --trust-mm-content-hashes")
    if server["disable_radix_cache"]:
        _refuse("has no radix cache, and so takes requests whose tokens do not decide their state")
    if server["disaggregation_decode_enable_radix_cache"]:
        _refuse("decodes with a radix cache of state from other servers, which has not been tested")
    if server["enable_return_routed_experts"] or server["enable_return_indexer_topk"]:
        _refuse("returns what each token chose, which the pool does not hold")
    if model.is_encoder_decoder:
        _refuse("has an encoder, on whose input all of its state depends")
    if not model.is_generation:
        _refuse("makes embeddings or scores, which may need the outputs of tokens that a hit would skip")
    # Attention both ways within an image is safe, since a hit then ends before the first image.
    within_images = text.get("use_bidirectional_attention") == "vision" and text.get("is_causal") is not False
    if (model.has_noncausal_attention and not within_images) or server["dllm_algorithm"] is not None:
        _refuse("has attention that is not causal")

    def follows_batch(kind: _rope.Kind) -> bool:
        if kind == "LongRoPE" or text["model_type"].startswith("gemma3"):
            return True
        return get_resolved_model_impl(model) is not ModelImpl.SGLANG

    if reason := _rope.refusal(text, follows_batch, "--context-length", model.context_len):
        _refuse(reason)


def _refuse(what: str) -> NoReturn:
    raise ValueError(f"kvtarn cannot reuse this server's prefixes: it {what}")
