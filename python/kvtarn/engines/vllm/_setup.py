"""Start-up: what the connector refuses, and what it puts in the names of objects."""

import dataclasses
import hashlib
import json
import platform
from typing import NoReturn

import torch
import vllm
from vllm.config import VllmConfig
from vllm.distributed import get_pp_group, get_tp_group
from vllm.platforms import current_platform
from vllm.v1.kv_cache_interface import (
    FullAttentionSpec,
    KVCacheConfig,
    MLAAttentionSpec,
    UniformTypeKVCacheSpecs,
)

from kvtarn import namespace_for
from kvtarn.engines._cache import Settings
from kvtarn.engines.vllm._plan import Geometry

# Layers that keep a block for every token until the request ends. Their subclasses do not.
_WHOLE_STATE_SPECS = (FullAttentionSpec, MLAAttentionSpec)


@dataclasses.dataclass(frozen=True, kw_only=True)
class VllmSettings(Settings):
    chunk_tokens: int = 256
    staging_mib: int = 2048


def check_supported(config: VllmConfig, kv_cache: KVCacheConfig) -> None:
    if config.kv_transfer_config.kv_load_failure_policy != "recompute":
        raise ValueError(
            'kvtarn: add "kv_load_failure_policy": "recompute", or an eviction would fail a request'
        )
    if not config.cache_config.prefix_caching_hash_algo.startswith("sha256"):
        raise ValueError("kvtarn: use --prefix-caching-hash-algo sha256; a collision would be a wrong answer")
    parallel = config.parallel_config
    if parallel.decode_context_parallel_size > 1 or parallel.prefill_context_parallel_size > 1:
        _refuse("context parallelism")
    if len(kv_cache.kv_cache_groups) != 1:
        _refuse(f"{len(kv_cache.kv_cache_groups)} kinds of cache")
    group = kv_cache.kv_cache_groups[0].kv_cache_spec
    for spec in group.kv_cache_specs.values() if isinstance(group, UniformTypeKVCacheSpecs) else [group]:
        if type(spec) not in _WHOLE_STATE_SPECS:
            _refuse(f"layers of type {type(spec).__name__}")
        if spec.non_causal:
            _refuse("attention that is not causal")


def geometry(settings: VllmSettings, kv_cache: KVCacheConfig) -> Geometry:
    block = kv_cache.kv_cache_groups[0].kv_cache_spec.block_size
    if settings.chunk_tokens < 1 or settings.chunk_tokens % block != 0:
        raise ValueError(f"kvtarn: chunk_tokens must be a multiple of the block size, {block}")
    return Geometry(block, settings.chunk_tokens // block, kv_cache.hash_block_size or block)


def namespace(settings: VllmSettings, config: VllmConfig, shape: Geometry) -> str:
    """What the scheduler and all workers agree on."""
    model, speculation = config.model_config, config.speculative_config
    architecture = {k: v for k, v in model.hf_config.to_dict().items() if not k.startswith("_")}
    media = model.multimodal_config and model.multimodal_config.mm_processor_kwargs
    return namespace_for(
        model.model,
        revision=settings.revision,
        dtype=model.dtype,
        layout=f"vllm {vllm.__version__} {shape}",
        world_size=config.parallel_config.world_size,
        architecture=json.dumps([architecture, media], sort_keys=True, default=str),
        quantization=[model.quantization, config.cache_config.cache_dtype],
        draft=speculation and [speculation.method, speculation.model],
        tenant=settings.tenant,
    )


def worker_tag(config: VllmConfig, layers: dict[str, torch.Tensor]) -> bytes:
    """What only a worker knows. Kernels arrange the inside of a block to suit the hardware, at equal size."""
    modules = config.compilation_config.static_forward_context
    facts = [
        [get_pp_group().rank_in_group, get_tp_group().rank_in_group, get_tp_group().world_size],
        [[name, t.shape[1:], t.dtype, modules[name].get_attn_backend()] for name, t in layers.items()],
        [current_platform.device_type, current_platform.get_device_capability()],
    ]
    if current_platform.is_cpu():
        facts.append(
            [platform.machine(), torch.backends.cpu.get_cpu_capability(), torch.cpu._is_amx_tile_supported()]
        )
    return hashlib.sha256(repr(facts).encode()).digest()[:16]


def _refuse(what: str) -> NoReturn:
    raise ValueError(f"kvtarn cannot store this model's state in full: it has {what}")
