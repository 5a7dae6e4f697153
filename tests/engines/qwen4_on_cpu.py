"""Plain PyTorch in place of Qwen4's kernels, on the terms of missing_kernels.py."""

from typing import Any

import missing_kernels
import torch
from torch import Tensor, nn
from torch.nn import functional


def install() -> None:
    from vllm.models.qwen4_exp.nvidia import hyperconnection, model, ple_layer, qsa
    from vllm.v1.attention.backend import CommonAttentionMetadata
    from vllm.v1.attention.backends.mla.indexer import DeepseekV32IndexerBackend

    missing_kernels.install()
    CommonAttentionMetadata.token_to_req_indices = lambda batch, _: torch.repeat_interleave(
        batch.query_start_loc.diff().long()
    )
    qsa.Qwen4ExpQSABackend.get_builder_cls = staticmethod(DeepseekV32IndexerBackend.get_builder_cls)
    qsa.Qwen4ExpQSAAttention._run_qsa = _attend

    hyperconnection.grouped_gemma_rmsnorm = _normalize
    hyperconnection.hc_silu = lambda x, streams: functional.silu(x / streams)
    hyperconnection.hc_gate_mix = lambda x, gate, n: (x * gate.sigmoid()).unflatten(1, (n, -1)).mean(1)
    hyperconnection.hc_combine = _combine
    hyperconnection.hc_combine_norm = lambda x, output, injection, weight, eps, streams: (
        (combined := _combine(x, output, injection, streams)),
        _normalize(combined, weight, eps, streams),
    )
    model.Qwen4ExpSparseMoeBlock._run_shared_expert_outside_moe = lambda *_: False
    model.request_hc_down_silu_warmup = model.enable_qwen4_exp_low_latency_gemm = lambda *_: None

    # On a CPU, vLLM gives no model the tokens before a step, from which n-grams are made. No cache has them.
    del model.Qwen4ExpForCausalLM.get_model_state_cls
    _pass_earlier_tokens()
    ple_layer.Qwen4ExpNGramEmbedding = _Pairs
    ple_layer.Qwen4ExpPLELayer._dequantize_embeddings = lambda _, embeddings, __: embeddings
    ple_layer.ple_gate, ple_layer.ple_conv = _gate, _convolve
    ple_layer.MambaPrefillCheckpointExporter.export = _keep_checkpoints


def _normalize(x: Tensor, weight: Tensor, eps: float, streams: int) -> Tensor:
    by_stream = x.unflatten(1, (streams, -1))
    return functional.rms_norm(by_stream, by_stream.shape[-1:], None, eps).flatten(1) * (1 + weight)


def _combine(x: Tensor, output: Tensor, injection: Tensor, streams: int) -> Tensor:
    return x + (output[:, None] * 2 * (injection / streams).sigmoid()[..., None]).flatten(1)


def _pass_earlier_tokens() -> None:
    from vllm.v1.worker.cpu.model_states.mamba_hybrid import MambaHybridModelState

    usual = MambaHybridModelState.prepare_inputs

    def prepare(state: Any, batch: Any, requests: Any) -> dict[str, Tensor]:
        rows = batch.idx_mapping.long()
        last = requests.all_token_ids[rows, (requests.num_computed_tokens[rows].long() - 1).clamp(min=0)]
        return usual(state, batch, requests) | {
            "query_start_loc": batch.query_start_loc,
            "ngram_context": last,
        }

    MambaHybridModelState.prepare_inputs = prepare


class _Pairs(nn.Embedding):
    """Embeds each token with the one before it."""

    def __init__(self, _config: object, width: int, *_: object, **__: object) -> None:
        super().__init__(1009, width)

    def start_prefetch(self, *_: Tensor) -> None:
        pass

    def forward(self, _hidden: Tensor, tokens: Tensor, bounds: Tensor, last: Tensor) -> Tensor:
        before = tokens.roll(1)
        before[bounds[: len(last)].long()] = last.to(before)
        return super().forward((tokens + 31 * before) % self.num_embeddings)


def _gate(key: Tensor, value: Tensor, hidden: Tensor, *norms: Any) -> tuple[Tensor, Tensor]:
    (of_key, of_query, of_output, eps), width = norms, value.shape[1]
    streams = hidden.shape[1] // width
    products = _normalize(key, of_key, eps, streams) * _normalize(hidden, of_query, eps, streams)
    gates = (products.unflatten(1, (streams, -1)).sum(-1, keepdim=True) / width**0.5).sigmoid()
    gated = (gates * value[:, None]).flatten(1)
    return gated, _normalize(gated, of_output, eps, streams)


def _convolve(
    inputs: Tensor, residual: Tensor, conv_state: Tensor, conv_weights: Tensor, **call: Any
) -> None:
    slots, continues = call["state_indices"].flatten().tolist(), call["has_initial_states"]
    bounds = call.get("query_start_loc", torch.arange(len(slots) + 1)).tolist()
    for n, slot in enumerate(slots):
        span, state = slice(*bounds[n : n + 2]), conv_state[slot]
        if continues is not None and not continues[n]:
            state.zero_()
        joined = torch.cat([state.to(inputs), inputs[span].T], 1)
        state.copy_(joined[:, -state.shape[1] :])
        convolved = functional.conv1d(
            joined.float(), conv_weights[:, None].float(), dilation=call["dilation"], groups=len(joined)
        )
        residual[span] += functional.silu(convolved).T + call["outer_residual"][span]


def _keep_checkpoints(
    _exporter: object, wanted: Any, *, raw_qkv: Tensor, conv_state: Tensor, cu_seqlens: Tensor, **_: object
) -> None:
    for n, tokens in enumerate(wanted.checkpoint_offsets.tolist()):
        if tokens > 0:
            end = int(cu_seqlens[n]) + tokens
            conv_state[wanted.state_indices[n]] = raw_qkv[end - conv_state.shape[2] : end].T


def _attend(layer: nn.Module, projected: Tensor, _positions: Tensor, *tensors: Tensor) -> None:
    """Each token attends to its own group, and to those with the best keys in the indexer's cache."""
    from vllm.forward_context import get_forward_context

    queries, keys, values, output, gate, _ = tensors
    if not isinstance(batches := get_forward_context().attn_metadata, dict):
        output.zero_()
        return
    indexer, batch, cache = layer.indexer, batches[layer.layer_name], layer.kv_cache.transpose(1, 2)
    heads = projected.unflatten(1, (-1, indexer.index_head_dim))
    groups = batches[indexer.compressed_key_cache.prefix]
    missing_kernels.write(cache, batch.slots, torch.cat([keys, values], -1))
    _compress(indexer, heads[:, -1:], batches[indexer.raw_key_cache.prefix], groups)
    for n, length in enumerate(batch.lengths):
        span, ratio = slice(*batch.bounds[n : n + 2]), indexer.compress_ratio
        labels = missing_kernels.read(
            indexer.compressed_key_cache.kv_cache, groups.block_table[n], length // ratio
        )
        scores = (heads[span, :-1].float() @ labels[:, 0].float().T).relu().sum(1)
        mask = _choose(scores, groups.logical_positions[span], ratio, indexer.block_topk)
        known = missing_kernels.read(cache, batch.table[n], length).transpose(0, 1).chunk(2, -1)
        output[span] = functional.scaled_dot_product_attention(
            queries[span].transpose(0, 1), *known, mask, enable_gqa=True
        ).transpose(0, 1)
    output *= gate.view_as(output).sigmoid()


def _compress(indexer: nn.Module, keys: Tensor, raw: Any, groups: Any) -> None:
    """The last token of a group writes its mean. The keys of the group's earlier steps are in the ring."""
    ring, ratio = indexer.raw_key_cache.key_cache, indexer.compress_ratio
    ends = (groups.slot_mapping >= 0).nonzero()
    rows, requests = ends - torch.arange(ratio), raw.token_to_req[ends]
    in_ring = ring[
        raw.block_table[requests, 0], (raw.logical_positions[ends] - torch.arange(ratio)) % ring.shape[1]
    ]
    members = keys[rows.clamp(min=0)].where((rows >= raw.query_start_loc[requests])[..., None, None], in_ring)
    missing_kernels.write(indexer.compressed_key_cache.kv_cache, groups.slot_mapping[ends], members.mean(1))
    missing_kernels.write(ring, raw.slot_mapping, keys)


def _choose(scores: Tensor, positions: Tensor, ratio: int, count: int) -> Tensor:
    """From scores by token and whole group, which of the earlier tokens are attended to."""
    scores = functional.pad(scores, (0, 1))
    is_closed = torch.arange(scores.shape[1]) < (positions[:, None] + 1) // ratio
    scores = scores.masked_fill(~is_closed, -torch.inf)
    chosen = (scores >= scores.topk(min(count, scores.shape[1])).values[:, -1:]) | ~is_closed
    earlier = torch.arange(int(positions[-1]) + 1)
    return chosen[:, earlier // ratio] & (earlier <= positions[:, None])
