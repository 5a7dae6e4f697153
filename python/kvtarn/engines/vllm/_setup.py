"""Start-up: what the connector refuses, and what it puts in the names of objects."""

import dataclasses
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

from kvtarn.engines import _identity
from kvtarn.engines._cache import Settings
from kvtarn.engines.vllm._plan import Geometry, WorkerTag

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
    if config.weight_transfer_config is not None:
        raise ValueError(
            "kvtarn: a server whose weights change in place would restore the old weights' state"
        )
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


def namespace(settings: VllmSettings, config: VllmConfig, shape: Geometry, workers: list[WorkerTag]) -> str:
    everything = {field.name: getattr(config, field.name) for field in dataclasses.fields(config)} | {
        "version": vllm.__version__,
        "geometry": shape,
        "env": _identity.environment("VLLM_", "PYTHONHASHSEED"),
    }
    if config.load_config.load_format == "dummy":
        everything["weights_seed"] = [config.model_config.seed, config.parallel_config.world_size]
    facts = _identity.facts_of(everything, _identity.harmless(__package__, settings))
    for worker in workers:
        facts |= worker.facts
    return _identity.namespace(settings, "vllm", config.model_config.model, facts)


def worker_tag(settings: VllmSettings, config: VllmConfig, layers: dict[str, torch.Tensor]) -> WorkerTag:
    """What only a worker knows. Kernels arrange the inside of a block to suit the hardware, at equal size."""
    modules = config.compilation_config.static_forward_context
    hardware = [current_platform.device_type, current_platform.get_device_capability()]
    if current_platform.is_cpu():
        hardware += [
            platform.machine(),
            torch.backends.cpu.get_cpu_capability(),
            torch.cpu._is_amx_tile_supported(),
        ]
    rank = f"{get_pp_group().rank_in_group}.{get_tp_group().rank_in_group}"
    own = {
        "layers": [
            [name, t.shape[1:], t.dtype, modules[name].get_attn_backend()] for name, t in layers.items()
        ],
        "hardware": hardware,
        "env": _identity.environment("VLLM_"),
    }
    facts = _identity.facts_of(own, _identity.harmless(__package__, settings))
    return WorkerTag(rank.encode(), {f"worker.{rank}.{name}": text for name, text in facts.items()})


def _refuse(what: str) -> NoReturn:
    raise ValueError(f"kvtarn cannot store this model's state in full: it has {what}")
