"""Which servers and requests may reuse a prefix from the pool.

A key is vLLM's hash of a prefix. That names the state only if attention is causal and the hash covers all
that the request brings. It must also mean the same on every server and after a restart, which is more than
vLLM asks of it. Each check here wants evidence that reuse is safe, so an attribute that vLLM drops stops the
server, and is never taken for a no.
"""

import hashlib
import importlib.metadata
from collections.abc import Iterable, Sequence
from fnmatch import fnmatchcase
from typing import Any, NoReturn

import vllm
from vllm.config import ModelConfig, VllmConfig
from vllm.model_executor.layers.attention import Attention, MLAAttention
from vllm.model_executor.layers.mamba.abstract import MambaBase
from vllm.model_executor.models.config import MODELS_CONFIG_MAP
from vllm.model_executor.models.registry import _VLLM_MODELS
from vllm.platforms import current_platform
from vllm.utils.import_utils import resolve_obj_by_qualname
from vllm.v1.request import Request

from kvtarn.engines import _rope, _weights
from kvtarn.engines._versions import check_version
from kvtarn.engines._vllm_media import is_named_by_contents
from kvtarn.engines.vllm._layout import WHAT_TO_DO

# By exact name. The other subclasses of Attention change what a token attends to.
_CAUSAL_ATTENTION = ("Attention", "ChunkedLocalAttention")
# The other layers with a cache, besides the latent and the recurrent ones, that are known to be causal.
_OTHER_CAUSAL_LAYERS = ("MultiHeadLatentAttention", "DeepseekV32IndexerCache")
# More of those, whose answers have been compared only with kvtarn's own connector, and not behind LMCache.
_FAMILY_LAYERS = (
    "DeepseekV4SWACache",
    "MistralIndexerCache",
    "MiniMaxM3SparseAttention",
    "MiniMaxM3IndexerCache",
    "ShortConv",
    "Qwen4ExpQSAAttention",
    "Qwen4ExpPLELayer",
    "QSARawKeyCache",
    "QSACompressedKeyCache",
)
# Likewise all layers of these packages. They have a class for each kernel, and reuse one another's names.
_FAMILY_PACKAGES = ("vllm.models.deepseek_v4.", "vllm.models.deepseek_v41.")
# Mamba, and linear attention.
_RECURRENT_KINDS = ("MAMBA1", "MAMBA2", "LINEAR", "GDN_ATTN")
# Those of a request's free-form arguments that never reach the model. Not all of kv_transfer_params is
# among them: its mrope_position_delta moves the prompt's positions.
_HARMLESS_ARGUMENTS = (
    "ec_transfer_params",
    "kv_cache_report_mode",
    "kv_transfer_params.do_remote_*",
    "kv_transfer_params.remote_*",
    "kv_transfer_params.max_load_tokens",
    "kv_transfer_params.max_offload_tokens",
    "kv_transfer_params.tp_size",
    "kv_transfer_params.dcp_size",
    "kv_transfer_params.pp_size",
    "kv_transfer_params.transfer_mode",
    "kv_transfer_params.transfer_id",
    # NIXL's connector notes these in a request as it goes.
    "kv_transfer_params._p_side_truncated",
    "kv_transfer_params._remote_blocks_processed",
)
# These write to the weights only within the worker's calls that `watch_weights` wraps.
_WEIGHT_TRANSFERS = ("nccl", "ipc")
_DYNAMOS_SCHEDULER = "dynamo.vllm.instrumented_scheduler.InstrumentedScheduler"
# From this level on, vLLM's sleep discards the weights.
_DISCARDING_SLEEP = 2


def check_model(config: VllmConfig, harmless: Sequence[str]) -> None:
    """Refuses a server for which a prefix from the pool could be wrong, whatever the request."""
    model = config.model_config
    if model.is_encoder_decoder:
        _refuse("has an encoder, on whose input all of its state depends")
    # Only a model that is not causal has a word about it in its configuration.
    says_causal = all(c.to_dict().get("is_causal", True) for c in (model.hf_config, model.hf_text_config))
    if not says_causal or config.attention_config.use_non_causal or config.diffusion_config is not None:
        _refuse("has attention that is not causal")
    if model.pooler_config is not None and not model.is_prefix_caching_supported:
        _refuse("pools the outputs of tokens that a hit would skip")
    if config.aux_output_config.enable_return_routed_experts:
        _refuse("returns each token's experts, which the pool does not hold")
    if model.multimodal_config is not None and model.multimodal_config.is_multimodal_pruning_enabled():
        _refuse("prunes videos, and corrects the later tokens' positions only if it has computed the video")
    if not config.cache_config.enable_prefix_caching and not _is_plain(model):
        raise ValueError(
            "kvtarn: add --enable-prefix-caching. Without it vLLM may name images by a counter, and does not "
            "say whether this model's prefixes can be reused. If vLLM turns it off again, they cannot: the "
            "model has attention that is not causal, or the like"
        )
    if not config.cache_config.prefix_caching_hash_algo.startswith("sha256"):
        raise ValueError("kvtarn: use --prefix-caching-hash-algo sha256; a collision would be a wrong answer")
    if (transfer := config.weight_transfer_config) is not None and transfer.backend not in _WEIGHT_TRANSFERS:
        _refuse(f"has weight transfer by {transfer.backend}, which may change its weights at any time")
    extension = "parallel_config.worker_extension_cls"
    if config.parallel_config.worker_extension_cls and not _is_among(extension, harmless):
        _refuse(f'has a worker extension. If that never changes the weights, add "{extension}" to "harmless"')
    _check_rope(model)
    _check_rope_kernel(config)


def check_scheduler(config: VllmConfig) -> None:
    """Dynamo's adds only measurements to vLLM's own, unless it runs its benchmark."""
    named = config.scheduler_config.scheduler_cls
    if named == _DYNAMOS_SCHEDULER:
        if config.additional_config.get("benchmark"):
            _refuse("runs Dynamo's benchmark, which caches made-up state. Leave out --benchmark-mode")
        check_version("Dynamo", importlib.metadata.version("ai-dynamo"))
    elif named is not None:
        raise ValueError(
            "kvtarn is not known to give right answers with a scheduler other than vLLM's own or Dynamo's. "
            "Leave out --scheduler-cls"
        )


def _check_rope(model: ModelConfig) -> None:
    """vLLM's own models fix their frequencies as they are built. After 0.32 it fixes LongRoPE's in those of
    Transformers too, but not PhiMoE's scale, and it cannot be known to do so in a model's own code."""

    def follows_batch(kind: _rope.Kind) -> bool:
        has_own_code = model.trust_remote_code and hasattr(model.hf_config, "auto_map")
        is_fixed = kind == "LongRoPE" and not (vllm.__version__.startswith("0.32.") or has_own_code)
        return model._model_info.architecture.startswith("Transformers") and not is_fixed

    text = model.hf_text_config.to_dict()
    if reason := _rope.refusal(text, follows_batch, "--max-model-len", model.max_model_len):
        _refuse(reason)


def _check_rope_kernel(config: VllmConfig) -> None:
    """The one for CPUs computes wrong keys for latent attention and for LFM2. DeepSeek-V4 does not use it."""
    kind = config.model_config.hf_text_config.model_type
    is_affected = kind.startswith("lfm2") or (
        config.model_config.use_mla and not kind.startswith("deepseek_v4")
    )
    on_cpu = config.device_config.device_type == "cpu"
    if on_cpu and is_affected and config.compilation_config.is_custom_op_enabled("rotary_embedding"):
        _refuse(
            "computes wrong state with vLLM's RoPE kernel for CPUs. Add --compilation-config "
            """'{"custom_ops": ["none"]}'"""
        )


def _is_plain(model: ModelConfig) -> bool:
    """Whether prefix caching, if it is off, cannot be off on this model's account.

    vLLM turns it off for a model whose prefixes must not be reused, and leaves no sign of who did. It does so
    in a rule for that model, which a model from a plug-in may keep anywhere.
    """
    has_no_rule = model.architecture in _VLLM_MODELS and model.architecture not in MODELS_CONFIG_MAP
    return has_no_rule and model.runner_type == "generate" and not model.is_multimodal_model


def check_layers(layers: Iterable[Any], *, behind_lmcache: bool = False) -> None:
    """Refuses by the layers that have a cache, which only a worker sees. Their specs need not say."""
    for layer in layers:
        kind, module = type(layer).__name__, type(layer).__module__
        untested = f"whose answers after a hit have not been tested: a {kind}. {WHAT_TO_DO}"
        in_family = kind in _FAMILY_LAYERS or module.startswith(_FAMILY_PACKAGES)
        if in_family and behind_lmcache:
            _refuse(f"has a {kind}, which has not been tested behind LMCache. Use kvtarn's own connector")
        if isinstance(layer, Attention):
            causal = kind in _CAUSAL_ATTENTION and layer.attn_type == "decoder"
        else:
            causal = isinstance(layer, MLAAttention | MambaBase) or in_family or kind in _OTHER_CAUSAL_LAYERS
        if isinstance(layer, MambaBase) and not in_family and layer.mamba_type.name not in _RECURRENT_KINDS:
            _refuse(f"has a kind of recurrent layer {untested}")
        # A plug-in's layer may have the name or the base class of one of vLLM's, and keep other state.
        if not (causal and module.startswith("vllm.")):
            _refuse(f"has a layer that is not causal, or {untested}")


def check_block_size(config: VllmConfig, recurrent_block_tokens: Sequence[int]) -> None:
    if recurrent_block_tokens and _forgets_block_size(config):
        raise ValueError(
            f"kvtarn: add --block-size {recurrent_block_tokens[0]}, or this server caches a recurrent state "
            "from inside a block as that of its end"
        )


def _forgets_block_size(config: VllmConfig) -> bool:
    """On a CPU, 0.32 forgets the size that it chose, and then ends steps inside blocks."""
    on_cpu = config.device_config.device_type == "cpu"
    return (
        on_cpu and vllm.__version__.startswith("0.32.") and not config.cache_config.user_specified_block_size
    )


def check_recurrent_blocks(block_tokens: Iterable[int], hash_tokens: int) -> None:
    """Refuses a GPU whose recurrent blocks are larger than a hash's.

    Its kernels may cache a true state under the hash of a false one, and `evict_false_states` could then take
    the wrong one of the two.
    """
    if not current_platform.is_cpu() and any(tokens > hash_tokens for tokens in block_tokens):
        _refuse(
            f"hashes every {hash_tokens} tokens, and so caches recurrent states from inside its blocks. "
            "Leave out --prefix-match-unit"
        )


def watch_weights(config: VllmConfig) -> None:
    """In a worker."""
    worker = resolve_obj_by_qualname(config.parallel_config.worker_cls)
    transfer = "start_weight_update", "update_weights", "finish_weight_update"
    for method in ("reload_weights", "reset_weights", *transfer):
        _weights.watch(worker, method)
    _weights.watch(worker, "sleep", lambda level=1: level >= _DISCARDING_SLEEP)


def may_share(request: Request, harmless: Sequence[str]) -> bool:
    """Whether the request's block hashes name its state, given the weights and any adapter's. If not, it
    neither loads nor saves."""
    return (
        # The hashes have the embeddings' bytes, but not their type, nor which positions hold tokens instead.
        request.prompt_embeds is None
        # They have a medium's name, which two clients may give to different contents.
        and (all(map(is_named_by_contents, request.mm_features)) or _is_among("media.uuid", harmless))
        # A prompt that arrives in parts is rewritten as it goes.
        and not request.resumable
        # They have none of these, which carry token types, and the masks of some models.
        and not _unhashed_arguments(request, harmless)
    )


def takes_remote_state(request: Request) -> bool:
    """Whether NIXL's connector is to fetch some of the new request's state from another server."""
    transfer = request.kv_transfer_params if isinstance(request.kv_transfer_params, dict) else {}
    return bool(transfer.get("do_remote_prefill") or transfer.get("remote_block_ids"))


def keep_apart(request: Request, harmless: Sequence[str]) -> None:
    """Salts a new request with the arguments that its hashes lack.

    Otherwise it would leave its state in vLLM's own cache under the hashes of a plain request, and the next
    plain one would find it there and save it to the pool.

    Of `vllm_xargs` only the names count. Requests that differ in a value, such as a trace's id, then share
    vLLM's own cache as they do with no connector.
    """
    if arguments := _unhashed_arguments(request, harmless):
        free_form = request.sampling_params.extra_args if request.pooling_params is None else {}
        add_salt(
            request, [name if name in free_form else (name, arguments[name]) for name in sorted(arguments)]
        )
    if request.resumable:  # Its tokens and its arguments are rewritten after its blocks have been hashed.
        add_salt(request, "streamed")


def add_salt(request: Request, salt: object) -> None:
    """In vLLM's own cache, the new request will share state only with those that are given the same."""
    request.cache_salt = hashlib.sha256(ascii((request.cache_salt, salt)).encode()).hexdigest()
    request.block_hashes.clear()
    request.update_block_hashes()


def watch_preemptions(scheduler: Any) -> None:
    """Takes out of vLLM's own cache the blocks that a preempted request was about to compute.

    1. vLLM puts a request in a step, and caches the step's blocks under their hashes.
    2. A more urgent request finds no room in that step, and vLLM takes the first one out again.
    3. Its blocks stay cached, and are never computed.

    A request that found them there would compute nonsense from then on, and save that to the pool.
    """
    if scheduler.scheduler_config.policy == "fcfs":
        return  # It preempts only requests that it has yet to put in the step.
    preempt, manager = scheduler._preempt_request, scheduler.kv_cache_manager

    def watched(request: Request, *arguments: Any, **options: Any) -> None:
        tables = manager.get_block_ids(request.request_id)
        for group, table in zip(manager.coordinator.single_type_managers, tables, strict=True):
            manager.block_pool.evict_blocks(set(table[request.num_computed_tokens // group.block_size :]))
        preempt(request, *arguments, **options)

    scheduler._preempt_request = watched


def evict_false_states(
    step: Any, request_id: str, start: int, block_tokens: Sequence[int], block_pool: Any
) -> None:
    """Takes out of vLLM's own cache a recurrent state that is not what its hash says.

    1. A step ends inside a block, and leaves its state there.
    2. This step goes on from `start`, and runs past the end of that block. Its state goes to a later one.
    3. vLLM caches the first block as the state at that block's end.

    A request that found it there would compute nonsense from then on, and save that to the pool. When it
    speculates, vLLM itself copies the right state to the end of a block.
    """
    if request_id in step.scheduled_spec_decode_tokens:
        return
    end = start + step.num_scheduled_tokens[request_id]
    for group, block, tokens in step.kv_connector_block_state.boundary_state_offloads.get(request_id, ()):
        if tokens - block_tokens[group] < start < tokens < end:
            block_pool.evict_blocks({block})


def _unhashed_arguments(request: Request, harmless: Sequence[str]) -> dict[str, Any]:
    if request.pooling_params is not None:
        arguments = dict(request.pooling_params.extra_kwargs or {})
    else:
        arguments = dict(request.sampling_params.extra_args or {})
    if isinstance(arguments.get("kv_transfer_params"), dict):
        transfer = arguments.pop("kv_transfer_params")
        arguments |= {f"kv_transfer_params.{name}": value for name, value in transfer.items()}
    return {
        name: value
        for name, value in arguments.items()
        if not _is_among(name, _HARMLESS_ARGUMENTS) and not _is_among(f"request.{name}", harmless)
    }


def _is_among(name: str, patterns: Sequence[str]) -> bool:
    return any(fnmatchcase(name, pattern) for pattern in patterns)


def _refuse(what: str) -> NoReturn:
    raise ValueError(f"kvtarn cannot reuse this server's prefixes: it {what}")
