"""Plain PyTorch in place of the kernels that vLLM has only for GPUs: Mamba-1's scan, lightning attention, and
sparse latent attention with its indexer.

The models, layers, caches, block tables and scheduler are vLLM's own, and those are all that the connector
sees. Each function keeps its state where the real kernel does, and nowhere else.
"""

import importlib.util
import sys
import zlib
from types import SimpleNamespace
from unittest import mock

import torch
import vllm
from torch.nn import functional

IS_OLD = vllm.__version__.startswith("0.32.")


def install() -> None:
    if IS_OLD:  # Later versions have no Mamba-1.
        _install_mamba()
    _install_linear_attention()
    _install_sparse_attention()
    if not IS_OLD:
        _install_mistral_large_4()
    keep_prefix_caching()
    draw_dummy_weights()


def keep_prefix_caching() -> None:
    from vllm.platforms.cpu import CpuPlatform

    usual_configure = CpuPlatform.check_and_update_config

    def configure(config):
        """vLLM turns these off for its own latent attention on a CPU."""
        steps, tokens = config.scheduler_config, config.scheduler_config.max_num_batched_tokens
        usual_configure(config)
        steps.enable_chunked_prefill, steps.max_num_batched_tokens = True, tokens
        config.cache_config.enable_prefix_caching = True

    CpuPlatform.check_and_update_config = staticmethod(configure)


def draw_dummy_weights() -> None:
    """Those of `--load-format dummy` are otherwise so small that no answer depends on the state."""
    from vllm.model_executor.model_loader.dummy_loader import DummyModelLoader

    def draw(_loader: object, model: torch.nn.Module, _config: object) -> None:
        for name, weights in model.named_parameters():
            if "norm" in name and name.endswith("weight"):
                weights.data.fill_(1)
            elif weights.is_floating_point():
                weights.data.normal_(
                    0, 0.1, generator=torch.Generator().manual_seed(zlib.crc32(name.encode()))
                )

    DummyModelLoader.load_weights = draw


def _install_mistral_large_4() -> None:
    """Its package refuses to be imported on a CPU, though the modules in it do not."""
    package = "vllm.models.mistral.mistral_large4"
    sys.modules[package] = importlib.util.module_from_spec(importlib.util.find_spec(package))
    from vllm.models.mistral.mistral_large4.nvidia.model import MistralLarge4ForCausalLM
    from vllm.models.mistral.nvidia import indexer
    from vllm.v1.worker.cpu import attn_utils

    sys.modules[package].MistralLarge4ForCausalLM = MistralLarge4ForCausalLM
    torch.cuda.Event = mock.Mock
    attn_utils.Attention = attn_utils.AttentionLayerBase  # As on a GPU, any kind of layer may share a cache.
    attn_utils.AttentionLayerBase.kv_sharing_target_layer_name = None
    indexer.per_token_group_quant_fp8 = _leave_unquantized


def _leave_unquantized(queries: torch.Tensor, *_: object, **__: object) -> tuple[torch.Tensor, torch.Tensor]:
    return queries, torch.ones(len(queries), 1)


def _install_mamba() -> None:
    from vllm.model_executor.layers.mamba import mamba_mixer

    def advance(state, x, step, decay, write, read, skip, gate, bias):
        step = functional.softplus(step + bias)[:, None]
        state.copy_(state * (step * decay).exp() + step * x[:, None] * write)
        return (state @ read + skip * x) * functional.silu(gate)

    def scan(x, states, step, decay, write, read, skip, gate, bias, **batch):
        output, bounds = torch.empty_like(x), batch["query_start_loc"].tolist()
        for n, slot in enumerate(batch["cache_indices"].flatten().tolist()):
            if not batch["has_initial_state"][n]:
                states[slot] = 0
            for t in range(bounds[n], bounds[n + 1]):
                token = x[:, t], step[:, t], decay, write[:, t], read[:, t], skip, gate[:, t], bias
                output[:, t] = advance(states[slot], *token)
        return output

    def update(states, x, step, decay, write, read, skip, bias, *, z, state_batch_indices, out, **_):
        for n, slot in enumerate(state_batch_indices.flatten().tolist()):
            out[n] = advance(states[slot], x[n], step[n], decay, write[n], read[n], skip, z[n], bias)

    mamba_mixer.selective_scan_fn, mamba_mixer.selective_state_update = scan, update


def _install_linear_attention() -> None:
    from vllm.model_executor.layers.mamba.linear import bailing_linear_attn

    def advance(state, query, key, value, slope):
        state.copy_(state * (-slope).exp() + key[:, :, None] * value[:, None, :])
        return (query[:, None, :] @ state)[:, 0]

    def prefill(queries, keys, values, slope, *, kv_history, **_):
        state = kv_history[0].clone()
        tokens = zip(*(one[0].unbind(1) for one in (queries, keys, values)), strict=True)
        outputs = [advance(state, *token, slope) for token in tokens]
        return torch.stack(outputs, 1)[None], state[None, :, None]

    def decode(queries, keys, values, states, slope, slots, _block_size):
        tokens = zip(slots.flatten().tolist(), queries[:, :, 0], keys[:, :, 0], values[:, :, 0], strict=True)
        return torch.stack([advance(states[slot], *token, slope).flatten() for slot, *token in tokens])

    caller = sys.modules[bailing_linear_attn.linear_attention_decode.__module__]
    caller.lightning_attention, caller.linear_decode_forward_triton = prefill, decode
    bailing_linear_attn.BailingGroupRMSNormGate.forward = lambda norm, x: functional.rms_norm(
        x, x.shape[-1:], norm.weight, norm.eps
    )


def read(cache: torch.Tensor, table: torch.Tensor, length: int) -> torch.Tensor:
    """A request's tokens, from a cache that is laid out by block and then by token."""
    return cache[table[: -(-length // cache.shape[1])].long()].flatten(0, 1)[:length]


def write(cache: torch.Tensor, slots: torch.Tensor, rows: torch.Tensor) -> None:
    slots = slots.flatten()[: len(rows)]
    cache[slots[slots >= 0] // cache.shape[1], slots[slots >= 0] % cache.shape[1]] = rows[slots >= 0]


def _install_sparse_attention() -> None:
    """vLLM's backend for Intel's GPUs is the plainest that it has."""
    from vllm.forward_context import get_forward_context
    from vllm.model_executor.layers.sparse_attn_indexer import SparseAttnIndexer
    from vllm.model_executor.models import deepseek_v2
    from vllm.platforms.cpu import CpuPlatform
    from vllm.v1.attention.backend import AttentionMetadataBuilder
    from vllm.v1.attention.backends.mla import indexer, xpu_mla_sparse

    def choose(self, _hidden, queries, keys, weights):
        """Each key is stored as 8-bit floats and their scale. Each token chooses among those up to itself."""
        if not isinstance(batches := get_forward_context().attn_metadata, dict):
            return self.topk_indices_buffer
        batch, cache = batches[self.k_cache.prefix], self.k_cache.kv_cache
        scales = keys.abs().amax(-1, keepdim=True) / 448
        packed = (keys / scales).to(torch.float8_e4m3fn).view(torch.uint8), scales.view(torch.uint8)
        write(cache, batch.slots, torch.cat(packed, -1))
        self.topk_indices_buffer[: len(keys)] = -1
        for n, length in enumerate(batch.lengths):
            span, rows = slice(*batch.bounds[n : n + 2]), read(cache, batch.table[n], length)
            known = rows[:, :-4].view(torch.float8_e4m3fn).float() * rows[:, -4:].clone().view(torch.float32)
            scores = ((queries[span] @ known.T).relu() * weights[span, :, None]).sum(1)
            is_later = torch.arange(length) > torch.arange(length - len(scores), length)[:, None]
            best, places = scores.masked_fill(is_later, -torch.inf).sort(descending=True, stable=True)
            chosen = places.masked_fill(best == -torch.inf, -1)[:, : self.topk_tokens]
            self.topk_indices_buffer[span, : chosen.shape[1]] = chosen
        return self.topk_indices_buffer

    def attend(self, queries, cache, batch, _layer):
        queries = torch.cat(queries, -1) if isinstance(queries, tuple) else queries
        chosen = self.topk_indices_buffer[: len(queries)].long()
        places = chosen.clamp(min=0)
        blocks = batch.table[batch.requests].gather(1, places // cache.shape[1])
        rows = cache[blocks.long(), places % cache.shape[1]]
        scores = (queries @ rows.mT * self.scale).masked_fill(chosen[:, None] < 0, -torch.inf)
        return scores.softmax(-1) @ rows[..., : self.kv_lora_rank], None

    def store(_self, latent, rope, cache, slots, *_):
        if cache.numel():
            write(cache, slots, torch.cat([latent, rope.squeeze(1)], -1))

    class Batches(AttentionMetadataBuilder):
        def __init__(self, kv_cache_spec, layer_names, vllm_config, device):
            super().__init__(kv_cache_spec, layer_names, vllm_config, device)

        def build(self, common_prefix_len, common_attn_metadata, fast_build=False):
            batch = common_attn_metadata
            return SimpleNamespace(
                slots=batch.slot_mapping,
                table=batch.block_table_tensor,
                bounds=batch.query_start_loc.tolist(),
                lengths=batch.seq_lens[: batch.num_reqs].tolist(),
                requests=torch.repeat_interleave(batch.query_start_loc.diff().long()),
                # Every token takes the path that attends to chosen tokens.
                num_actual_tokens=batch.num_actual_tokens,
                num_decode_tokens=batch.num_actual_tokens,
                num_decodes=batch.num_reqs,
                num_prefills=0,
                prefill=None,
            )

    usual_backend = CpuPlatform.get_attn_backend_cls

    def backend(selected_backend, attn_selector_config, **options):
        if attn_selector_config.use_sparse:
            return f"{xpu_mla_sparse.__name__}.XPUMLASparseBackend"
        return usual_backend(selected_backend, attn_selector_config, **options)

    CpuPlatform.get_attn_backend_cls = staticmethod(backend)
    SparseAttnIndexer.forward = choose
    xpu_mla_sparse.XPUMLASparseImpl.forward_mqa = attend
    xpu_mla_sparse.XPUMLASparseImpl.do_kv_cache_update = store
    xpu_mla_sparse.XPUMLASparseImpl.record_logical_topk_ready = lambda _: None
    xpu_mla_sparse.XPUMLASparseBackend.get_builder_cls = staticmethod(lambda: Batches)
    indexer.DeepseekV32IndexerBackend.get_builder_cls = staticmethod(lambda: Batches)
    # vLLM gives latent attention on a CPU blocks of this size.
    indexer.DeepseekV32IndexerBackend.get_supported_kernel_block_sizes = staticmethod(lambda *_: [16])
    deepseek_v2.per_token_group_quant_fp8 = _leave_unquantized
