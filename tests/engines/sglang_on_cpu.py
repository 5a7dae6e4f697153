"""Starts SGLang's server on a CPU, with its arguments. Its processes each import this file as they start.

PyPI has SGLang's compiled kernels only for GPUs. SGLang can do most of the arithmetic in plain PyTorch. This
has the rest, and the copies between its cache and its host pools. Any other kernel raises if it is called.
"""

import itertools
import os
import runpy
import sys
import types

import torch
from torch.nn import functional


class _Missing(types.ModuleType):
    __path__: list[str] = []

    def __getattr__(self, name: str):
        if name.startswith("__"):
            raise AttributeError(name)

        def missing(*_, **__):
            raise NotImplementedError(f"{self.__name__}.{name}")

        return missing


def _to_host(src_ptrs, dst_ptrs, src_indices, dst_indices, page_size) -> None:
    """A host buffer is laid out by page, layer and token."""
    layers = len(src_ptrs) // len(dst_ptrs)
    for n, source in enumerate(src_ptrs):
        dst_ptrs[n // layers][dst_indices // page_size, n % layers, dst_indices % page_size] = source[
            src_indices
        ]


def _to_device(src_ptrs, dst_ptrs, src_indices, dst_indices, layer_id, page_size) -> None:
    for source, target in zip(src_ptrs, dst_ptrs, strict=True):
        target[dst_indices] = source[src_indices // page_size, layer_id, src_indices % page_size]


def _install_copies() -> None:
    from sglang.srt.mem_cache.pool_host import common, dsa, mamba, mha, mla

    common._cuda_host_register = lambda *_, **__: None
    for pool in (dsa, mamba, mha, mla):
        pool.transfer_kv_all_layer_direct_lf_pf = _to_host
        pool.transfer_kv_per_layer_direct_pf_lf = _to_device


def _install_attention() -> None:
    """SGLang's plain attention writes a window's cache at its own places, but reads it at those of the full
    cache. Its latent attention works only in the form that it uses to decode."""
    from sglang.srt.layers.attention import torch_native_backend as plain
    from sglang.srt.models.deepseek_common import attention_backend_handler as latent

    def reading_windows(attend):
        def read(self, query, output, keys, values, places, *batch, sliding_window_size, **options):
            if sliding_window_size is not None and self.use_sliding_window_kv_pool:
                window = self.runner_ids.ids_in(plain.IdSpaceKind.SLIDING_WINDOW, places.flatten().long())
                places = window.view(places.shape)
            options["sliding_window_size"] = sliding_window_size
            return attend(self, query, output, keys, values, places, *batch, **options)

        return read

    for name in ("_run_sdpa_forward_extend", "_run_sdpa_forward_decode"):
        setattr(
            plain.TorchNativeAttnBackend, name, reading_windows(getattr(plain.TorchNativeAttnBackend, name))
        )
    latent.AttentionBackendRegistry.register("torch_native", lambda *_: latent.AttnForwardMethod.MLA)


def _install_sparse_attention() -> None:
    from sglang.srt.arg_groups import overrides
    from sglang.srt.layers.attention import torch_native_backend as plain
    from sglang.srt.layers.attention.dsa import dsa_indexer

    def choose(self, x, q_lora, positions, forward_batch, layer_id, **_):
        """The places of the tokens that each one attends to, or -1. A page has its keys as 8-bit floats, and
        then their scales."""
        backend = dsa_indexer.get_attn_backend()
        pages = dsa_indexer.get_token_to_kv_pool().get_index_k_with_scale_buffer(layer_id=layer_id)
        size = pages.shape[1] // (self.head_dim + 4)
        keys = pages[:, : size * self.head_dim].unflatten(1, (size, -1))
        scales = pages[:, size * self.head_dim :].view(torch.float32)
        new, places = self.wk(x)[0], forward_batch.out_cache_loc.long()
        scales[places // size, places % size] = scale = new.abs().amax(-1) / 448
        keys[places // size, places % size] = (new / scale[:, None]).to(torch.float8_e4m3fn).view(torch.uint8)

        queries = self.wq_b(q_lora)[0].unflatten(-1, (self.n_heads, -1))
        counts = forward_batch.extend_seq_lens if forward_batch.forward_mode.is_extend() else 1
        rows = forward_batch.req_pool_indices.long().repeat_interleave(counts)
        chosen = torch.full((len(x), self.index_topk), -1)
        for n, (row, position) in enumerate(zip(rows.tolist(), positions.tolist(), strict=True)):
            known = backend.req_to_token_pool.req_to_token[row, : position + 1].long()
            at = known // size, known % size
            scores = (queries[n] @ keys[at].view(torch.float8_e4m3fn).float().T).relu().sum(0) * scales[at]
            best = known[scores.argsort(descending=True, stable=True)[: self.index_topk]]
            chosen[n, : len(best)] = best
        return chosen

    def sparsely(attend):
        def run(self, q, k, v, layer, forward_batch, save_kv_cache=True, topk_indices=None):
            if topk_indices is None:
                return attend(self, q, k, v, layer, forward_batch, save_kv_cache)
            cache = self.kv_layers.read(layer.layer_id).key()
            cache[forward_batch.out_cache_loc] = k
            rows = cache[topk_indices.clamp(min=0), 0]
            scores = q.view(len(rows), layer.tp_q_head_num, -1) @ rows.mT * layer.scaling
            weights = scores.masked_fill(topk_indices[:, None] < 0, -torch.inf).softmax(-1)
            return (weights @ rows[..., : layer.v_head_dim]).flatten(1)

        return run

    for name in ("forward_extend", "forward_decode"):
        setattr(plain.TorchNativeAttnBackend, name, sparsely(getattr(plain.TorchNativeAttnBackend, name)))
    dsa_indexer.Indexer.forward = choose
    # These ask what kind of GPU there is.
    overrides._dsa_kv_cache_dtype_default = overrides._dsa_split_backend_resolution = lambda _: {}


def _install_ranks() -> None:
    """SGLang takes NCCL, which PyTorch brings, even for ranks on a CPU."""
    from sglang.srt.distributed.parallel_state import GroupCoordinator

    make = GroupCoordinator.__init__
    GroupCoordinator.__init__ = lambda *arguments, **options: make(
        *arguments, **options | {"use_pynccl": False, "use_custom_allreduce": False}
    )


def _convolve(x, state, weight, bias):
    """Of one request's tokens, by channel and then by token."""
    joined = torch.cat([state.to(x.dtype), x], -1)
    state.copy_(joined[:, -state.shape[-1] :])
    return functional.silu(functional.conv1d(joined, weight[:, None], bias, groups=len(weight)))


def _convolve_prompts(
    x, weight, bias, *, conv_states, has_initial_state, cache_indices, query_start_loc, **_
):
    conv_states[cache_indices[~has_initial_state.bool()]] = 0
    spans = zip(cache_indices.tolist(), itertools.pairwise(query_start_loc.tolist()), strict=True)
    return torch.cat([_convolve(x[:, a:b], conv_states[slot], weight, bias) for slot, (a, b) in spans], -1)


def _convolve_tokens(x, states, weight, bias, _activation, *, conv_state_indices):
    tokens = zip(x, conv_state_indices.tolist(), strict=True)
    return torch.stack([_convolve(one[:, None], states[slot], weight, bias)[:, 0] for one, slot in tokens])


def _gates(log_rates, a, b, bias):
    return (-log_rates.exp() * functional.softplus(a + bias))[None], b.sigmoid()[None]


def _delta_rule(q, k, v, g, beta, initial_state, initial_state_indices, cu_seqlens, **options):
    if options.get("beta_is_raw"):  # After 1.0.1, this kernel makes the gates itself.
        g, beta = _gates(options["A_log"], g, beta, options["dt_bias"])
    q, k = functional.normalize(q[0], dim=-1) * q.shape[-1] ** -0.5, functional.normalize(k[0], dim=-1)
    output = torch.empty_like(v) if options.get("out") is None else options["out"].view_as(v)
    for slot, span in zip(
        initial_state_indices.tolist(), itertools.pairwise(cu_seqlens.tolist()), strict=True
    ):
        state = initial_state[slot]
        for t in range(*span):
            state *= g[0, t].exp()[:, None, None]
            error = (v[0, t] - (state @ k[t, :, :, None])[..., 0]) * beta[0, t, :, None]
            state += error[:, :, None] * k[t, :, None]
            output[0, t] = (state @ q[t, :, :, None])[..., 0]
    return output, None, None


def _delta_rule_of_tokens(q, k, v, a, b, initial_state_source, **rest):
    gates = _gates(rest["A_log"], a, b, rest["dt_bias"])
    return _delta_rule(q, k, v, *gates, initial_state_source, **rest)[0]


def _install_linear_attention() -> None:
    kernels = sys.modules["sgl_kernel.mamba"] = _Missing("sgl_kernel.mamba")
    kernels.causal_conv1d_fn_cpu, kernels.causal_conv1d_update_cpu = _convolve_prompts, _convolve_tokens
    kernels.chunk_gated_delta_rule_cpu = _delta_rule
    torch.ops.sgl_kernel.fused_gdn_gating_cpu = _gates
    torch.ops.sgl_kernel.fused_sigmoid_gating_delta_rule_update_cpu = _delta_rule_of_tokens
    torch.ops.sgl_kernel.fused_sigmoid_mul_cpu = lambda x, gate, *_, **__: x * gate.sigmoid().view(x.shape)

    from sglang.kernels.ops.attention.fla.fused_norm_gate import FusedRMSNormGated
    from sglang.kernels.ops.elementwise import elementwise

    elementwise.fused_gate_sigmoid_mul_add = lambda x, gate, shared, output: output.add_(
        (x @ gate.flatten()).sigmoid()[:, None] * shared
    )

    FusedRMSNormGated.forward = lambda norm, x, gate: (
        functional.rms_norm(x, x.shape[-1:], norm.weight, norm.eps) * functional.silu(gate)
    )


os.environ["SGLANG_USE_CPU_ENGINE"] = "1"
sys.modules["sgl_kernel"] = _Missing("sgl_kernel")
_install_linear_attention()
_install_copies()
_install_attention()
_install_sparse_attention()
_install_ranks()

if __name__ == "__main__":
    runpy.run_module("sglang.launch_server", run_name="__main__")
