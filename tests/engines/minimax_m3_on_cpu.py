"""Plain PyTorch in place of MiniMax-M3's kernels, on the terms of missing_kernels.py."""

import sys
from unittest import mock

import missing_kernels
import torch
from torch import Tensor, nn
from torch.nn import functional


def install() -> None:
    sys.modules["vllm.models.minimax_m3.nvidia.ops"] = fused = mock.Mock()
    fused.dense_gemm1_mxfp8.can_fuse_gemm1.return_value = False
    from vllm.models.minimax_m3.common import indexer, sparse_attention
    from vllm.models.minimax_m3.nvidia import model
    from vllm.v1.attention.backends.mla.indexer import DeepseekV32IndexerBackend

    missing_kernels.install()
    for backend in (indexer.MiniMaxM3IndexerBackend, sparse_attention.MiniMaxM3SparseBackend):
        backend.get_builder_cls = staticmethod(DeepseekV32IndexerBackend.get_builder_cls)
        backend.supports_device_cpu_query_lens_mismatch = staticmethod(lambda: False)
    model.MiniMAXGemmaRMSNorm.forward = _normalize
    model.MiniMaxM3SparseAttention.forward = _attend


def _normalize(
    norm: nn.Module, x: Tensor, residual: Tensor | None = None, **_: bool
) -> Tensor | tuple[Tensor, Tensor]:
    if residual is not None:
        return _normalize(norm, x + residual), x + residual
    return functional.rms_norm(x, x.shape[-1:], 1 + norm.weight, norm.variance_epsilon)


def _attend(layer: nn.Module, positions: Tensor, hidden_states: Tensor) -> Tensor:
    """Each KV head attends to a token's own block, and to those with the best keys in the indexer's cache."""
    from vllm.forward_context import get_forward_context

    if not isinstance(batches := get_forward_context().attn_metadata, dict):
        return torch.zeros_like(hidden_states)
    queries, keys, values, seekers, labels = _project(layer, positions, hidden_states)
    index, cache = layer.indexer.index_cache, layer.kv_cache.transpose(1, 2)
    batch, index_batch = batches[layer.layer_name], batches[index.prefix]
    missing_kernels.write(cache, batch.slots, torch.cat([keys, values], -1))
    missing_kernels.write(index.kv_cache, index_batch.slots, labels[:, 0].to(index.dtype))
    for n, length in enumerate(batch.lengths):
        span = slice(*batch.bounds[n : n + 2])
        scores = seekers[span].transpose(0, 1) @ missing_kernels.read(
            index.kv_cache, index_batch.table[n], length
        ).T.to(seekers)
        mask = _choose(scores, positions[span], cache.shape[1], layer.indexer.impl.topk_blocks)
        known = missing_kernels.read(cache, batch.table[n], length).transpose(0, 1).chunk(2, -1)
        by_head = (one.repeat_interleave(layer.num_heads // layer.num_kv_heads, 0) for one in (*known, mask))
        queries[span] = functional.scaled_dot_product_attention(
            queries[span].transpose(0, 1), *by_head
        ).transpose(0, 1)
    return layer.o_proj(queries.flatten(1))[0]


def _project(layer: nn.Module, positions: Tensor, hidden_states: Tensor) -> list[Tensor]:
    heads = layer.qkv_proj(hidden_states)[0].unflatten(1, (-1, layer.head_dim))
    parts = heads.split([layer.num_heads, *[layer.num_kv_heads] * 3, 1], 1)
    norms = layer.q_norm, layer.k_norm, None, layer.index_q_norm, layer.index_k_norm
    return [
        part if norm is None else layer.rotary_emb.forward_native(positions, norm(part))[0]
        for part, norm in zip(parts, norms, strict=True)
    ]


def _choose(scores: Tensor, positions: Tensor, block_tokens: int, count: int) -> Tensor:
    """From scores by head, token and earlier token, which of those are attended to."""
    earlier = torch.arange(scores.shape[-1])
    causal = earlier <= positions[:, None]
    best = functional.max_pool1d(scores.masked_fill(~causal, -torch.inf), block_tokens, ceil_mode=True)
    best[:, torch.arange(len(positions)), positions // block_tokens] = torch.inf
    chosen = best >= best.topk(min(count, best.shape[-1])).values[..., -1:]
    return chosen[..., earlier // block_tokens] & causal
