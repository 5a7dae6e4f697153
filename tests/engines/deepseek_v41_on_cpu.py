"""Plain PyTorch in place of DeepSeek-V4.1's kernels, on the terms of missing_kernels.py.

What has no cache is left out or made simple: the experts, the n-grams, the several residual streams and RoPE.
"""

from typing import Any
from unittest import mock

import missing_kernels
import torch
from torch import Tensor, nn
from torch.nn import functional


def install() -> None:
    from vllm.models.deepseek_v41 import attention, compressor
    from vllm.models.deepseek_v41.nvidia import flashmla, model, vl_model
    from vllm.v1.attention.backends.mla import indexer, sparse_swa

    missing_kernels.install()
    torch.cuda.Event = torch.cuda.Stream = mock.Mock
    layer = model.DeepseekV4FlashMLAAttention
    for backend in (
        layer.backend_cls,
        layer.swa_backend_cls or sparse_swa.DeepseekSparseSWABackend,
        indexer.DeepseekV41IndexerBackend,
        compressor.CompressorBackend,
    ):
        backend.get_builder_cls = staticmethod(indexer.DeepseekV32IndexerBackend.get_builder_cls)
    flashmla.compute_fp8_einsum_recipe = lambda *_: (None, None)
    model._select_dsv4_attn_cls = lambda _: layer
    model.DeepseekV4MoE = type("NoExperts", (nn.Identity,), {})
    model.DeepseekV41LLMForCausalLM.set_moe_parameters = lambda _: None
    model.DeepseekV4Model.forward = _run_layers
    attention.DeepseekV4Attention.forward = _attend
    del vl_model.DeepseekV41ForCausalLM.get_model_state_cls


def _run_layers(model: nn.Module, tokens: Tensor, positions: Tensor, *_: object, **__: object) -> Tensor:
    hidden = model.embed_input_ids(tokens)
    for layer in model.layers:
        hidden = hidden + layer.attn(positions, layer.attn_norm(hidden))
    return model.norm(hidden)


def _pack(rows: Tensor, cache: Tensor) -> Tensor:
    """As 8-bit floats, filling a row of the cache."""
    packed = rows.to(torch.float8_e4m3fn).view(torch.uint8)
    return functional.pad(packed, (0, cache.shape[-1] - packed.shape[-1]))


def _store(cache: Tensor, table: Tensor, places: Tensor, rows: Tensor) -> None:
    cache[table[places // cache.shape[1]].long(), places % cache.shape[1]] = _pack(rows, cache)


def _fetch(cache: Tensor, table: Tensor, places: Tensor, width: int) -> Tensor:
    rows = cache[table[places // cache.shape[1]].long(), places % cache.shape[1], :width]
    return rows.view(torch.float8_e4m3fn).float()


def _attend(layer: Any, positions: Tensor, hidden: Tensor) -> Tensor:
    """Each token attends to its window, and to the compressed states that the indexer chooses."""
    from vllm.forward_context import get_forward_context

    if not isinstance(batches := get_forward_context().attn_metadata, dict):
        return torch.zeros_like(hidden)
    latent, own = layer.fused_wqa_wkv(hidden)[0].split([layer.q_lora_rank, layer.head_dim], -1)
    latent, own = layer.q_norm(latent.contiguous()), layer.kv_norm(own.contiguous())
    queries = layer.wq_b(latent).unflatten(1, (-1, layer.head_dim)).float()
    window, batch = layer.swa_cache_layer.kv_cache, batches[layer.swa_cache_layer.prefix]
    for n, table in enumerate(batch.table[: len(batch.lengths)]):
        at = positions[span := slice(*batch.bounds[n : n + 2])]
        _store(window, table, at, own[span])
        near = torch.arange(max(0, int(at[0]) + 1 - layer.window_size), int(at[-1]) + 1)
        known = _fetch(window, table, near, layer.head_dim)
        mask = (near <= at[:, None]) & (near > at[:, None] - layer.window_size)
        if layer.compress_ratio:
            tables = {name: one.table[n] for name, one in batches.items()}
            if layer.is_kv_source:
                _compress(layer, tables, at, hidden[span])
            far, chosen = _choose(layer, tables, at, latent[span])
            known, mask = torch.cat([known, far]), torch.cat([mask, chosen], 1)
        scores = (queries[span] @ known.T * layer.scale).masked_fill(~mask[:, None], -torch.inf)
        queries[span] = scores.softmax(-1) @ known
    return layer.wo_b(queries.flatten(1)[:, : layer.wo_b.input_size_per_partition].to(hidden).contiguous())


def _compress(layer: Any, tables: dict[str, Tensor], positions: Tensor, hidden: Tensor) -> None:
    """The last token of a group writes its state. An earlier step's token is in the ring."""
    compressor, indexer, ratio = layer.compressor, layer.indexer, layer.compress_ratio
    rows = compressor.fused_wkv_wgate.quant_method.apply(compressor.fused_wkv_wgate, hidden).float()
    if compressor.state_cache is not None:
        ring = compressor.state_cache.kv_cache[tables[compressor.state_cache.prefix][0]]
        earlier = ring[(positions[:1] - 1) % len(ring)][: int(positions[0]) % ratio]
        ring[positions[-1] % len(ring)] = rows[-1]
        rows = torch.cat([earlier, rows])
        values, gates = rows[: len(rows) // ratio * ratio].unflatten(0, (-1, ratio)).chunk(2, -1)
        rows = (values * gates.softmax(1)).sum(1)
    if len(rows):
        states, places = (
            compressor.norm(rows.to(hidden)),
            int(positions[0]) // ratio + torch.arange(len(rows)),
        )
        _store(layer.kv_cache, tables[layer.prefix], places, states)
        _store(indexer.k_cache.kv_cache, tables[indexer.k_cache.prefix], places, indexer.wk(states)[0])


def _choose(
    layer: Any, tables: dict[str, Tensor], positions: Tensor, latent: Tensor
) -> tuple[Tensor, Tensor]:
    """All compressed states so far, and which of them each token attends to. Each layer has an indexer."""
    indexer, places = layer.indexer, torch.arange((int(positions[-1]) + 1) // layer.compress_ratio)
    labels = _fetch(indexer.k_cache.kv_cache, tables[indexer.k_cache.prefix], places, indexer.head_dim)
    seekers = indexer.wq_b(latent)[0].unflatten(1, (-1, indexer.head_dim)).float()
    is_closed = places < (positions[:, None] + 1) // layer.compress_ratio
    scores = (seekers @ labels.T).relu().sum(1).masked_fill(~is_closed, -torch.inf)
    chosen = scores >= scores.topk(min(indexer.topk_tokens, len(places))).values[:, -1:]
    states = _fetch(
        layer._compressed_kv_cache(), tables[layer.compressed_cache_prefix], places, layer.head_dim
    )
    return states, chosen & is_closed
