"""Attention under decode context parallelism in plain PyTorch, on the terms of missing_kernels.py.

A block of vLLM's tables then stands for a page on each rank, and the ranks take its tokens in turn.
"""

from typing import Any

import missing_kernels
import torch
from torch import Tensor
from torch.nn import functional


def install() -> None:
    from vllm import _cpu_ops
    from vllm.config import VllmConfig
    from vllm.model_executor.layers.attention import Attention
    from vllm.v1.attention.backends.cpu_attn import CPUAttentionBackend
    from vllm.v1.attention.backends.mla.indexer import DeepseekV32IndexerBackend

    missing_kernels.install()
    CPUAttentionBackend.get_builder_cls = staticmethod(DeepseekV32IndexerBackend.get_builder_cls)
    VllmConfig._get_standalone_cpu_model_runner_unsupported_features = lambda _: []
    _cpu_ops.compute_slot_mapping_cpu = lambda *_: None  # It knows only of one rank's blocks.
    Attention.forward = _attend


def _attend(layer: Any, queries: Tensor, keys: Tensor, values: Tensor) -> Tensor:
    """For a model with one KV head."""
    from vllm.distributed import get_dcp_group
    from vllm.forward_context import get_forward_context

    output = torch.zeros_like(queries)
    if not isinstance(batches := get_forward_context().attn_metadata, dict):
        return output
    batch, cache, group = batches[layer.layer_name], layer.kv_cache[:, 0], get_dcp_group()
    ranks, page_tokens = group.world_size, cache.shape[1]
    for n, length in enumerate(batch.lengths):
        span, table = slice(*batch.bounds[n : n + 2]), batch.table[n]
        positions = torch.arange(length - (span.stop - span.start), length)
        places = positions // ranks
        slots = table[places // page_tokens] * page_tokens + places % page_tokens
        own_slots = slots.where(positions % ranks == group.rank_in_group, -1)
        missing_kernels.write(cache, own_slots, torch.cat([keys[span], values[span]], -1))
        own = missing_kernels.read(cache, table, -(-length // ranks)).contiguous()
        parts = [torch.empty_like(own) for _ in range(ranks)]
        torch.distributed.all_gather(parts, own, group.cpu_group)
        known = torch.stack(parts, 1).flatten(0, 1)[:length].chunk(2, -1)
        by_head = queries[span].unflatten(1, (-1, layer.head_size)).transpose(0, 1)
        mask = torch.arange(length) <= positions[:, None]
        output[span] = (
            functional.scaled_dot_product_attention(by_head, *known, mask).transpose(0, 1).flatten(1)
        )
    return output
