"""Which part of a group's state each tensor-parallel rank holds.

Ranks that are taken for copies of one another save under the same keys, and so do servers of different sizes
that are taken to hold the same heads. Both need evidence from each layer itself. A model's configuration is
none: its count of KV heads may be that of only some layers. Without evidence, each rank has its own keys.
"""

import math
from collections.abc import Iterable, Mapping
from typing import Any, NamedTuple

import torch
from vllm.model_executor.layers.attention import Attention
from vllm.model_executor.layers.linear import QKVParallelLinear
from vllm.v1.worker.worker_base import WorkerBase

from kvtarn.engines._callers import held_by_callers


class Shards(NamedTuple):
    """Which of a group's shards a worker holds."""

    held: range
    total: int
    by_head: bool = False
    # Which of the workers that hold these very shards it is, and how many they are. They take turns to save.
    copy: int = 0
    copies: int = 1


def shards_of(
    specs: Mapping[str, Any], heads: Mapping[str, int], wanted: int, rank: int, ranks: int
) -> Shards:
    """Cuts a group in a way that does not depend on the number of tensor-parallel ranks, if there is one.

    `heads` is how many KV heads a layer has on all ranks together, for the layers of which that is certain.
    """
    # A spec that lacks these words is not taken to be the same on every rank, which costs only space.
    if all(
        getattr(s, "max_tp_shards", None) == 1 or getattr(s, "tp_replicated", False) for s in specs.values()
    ):
        return Shards(range(1), 1, copy=rank, copies=ranks)
    whole, *others = {heads.get(name) for name in specs}
    if whole and not others and all(_is_plain_heads(s, max(1, whole // ranks)) for s in specs.values()):
        distinct = min(whole, ranks)
        total = math.gcd(whole, wanted) if math.gcd(whole, wanted) % distinct == 0 else distinct
        copies, each = ranks // distinct, total // distinct
        first = rank // copies * each
        return Shards(range(first, first + each), total, True, rank % copies, copies)
    return own_shard(rank, ranks)


def own_shard(rank: int, ranks: int) -> Shards:
    return Shards(range(rank, rank + 1), ranks)


def _is_plain_heads(spec: Any, heads: int) -> bool:
    """Whether each head has a part of the page to itself. Some kernels and quantizations pack them
    otherwise."""
    return (
        type(spec).__name__ not in ("MambaSpec", "MLAAttentionSpec", "SlidingWindowMLASpec")
        and spec.num_kv_heads == heads
        and spec.num_head_slots is None
        and spec.state_content_bytes is None
        and spec.kv_quant_mode.name in ("NONE", "FP8_PER_TENSOR")
    )


def heads_of_layers(layers: Mapping[str, Any], ranks: int) -> dict[str, int]:
    """For shards_of(). Call it in a worker, as vLLM registers the caches."""
    attention = {name: layer for name, layer in layers.items() if isinstance(layer, Attention)}
    if ranks == 1:
        return {name: layer.num_kv_heads for name, layer in attention.items()}
    projections = _projections(_models())
    heads = {}
    for name, layer in attention.items():
        projection = projections.get(layers.get(layer.kv_sharing_target_layer_name, layer))
        if projection and (projection.tp_size, projection.num_kv_heads) == (ranks, layer.num_kv_heads):
            heads[name] = projection.total_num_kv_heads
    return heads


def _models() -> list[torch.nn.Module]:
    workers = held_by_callers(WorkerBase)
    return [m for one in workers for m in (one.get_model(), one.get_draft_model()) if m is not None]


def _projections(models: Iterable[torch.nn.Module]) -> dict[torch.nn.Module, QKVParallelLinear]:
    """For each module that has exactly one beside it: vLLM's own projection to keys and values, which deals
    the heads to the ranks in order. Its subclasses need not."""
    found = {}
    for parent in (module for model in models for module in model.modules()):
        # LoRA wraps it.
        children = [getattr(child, "base_layer", child) for child in parent.children()]
        projections = [child for child in children if isinstance(child, QKVParallelLinear)]
        if [type(one) for one in projections] == [QKVParallelLinear]:
            found |= dict.fromkeys(children, projections[0])
    return found
