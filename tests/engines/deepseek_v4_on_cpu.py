"""Lets DeepSeek-V4 serve on a CPU without Triton.

Its attention, indexer and compressors run on vLLM's own kernels, which need AVX-512 with bfloat16. Only the
small kernels that describe a batch are missing, and this module has them in plain PyTorch.
"""

import collections

import missing_kernels
import torch
from torch import Tensor


def install() -> None:
    from vllm.models.deepseek_v4.cpu.cpu_mla import DeepseekV4CPUSparseSWAMetadataBuilder
    from vllm.v1.attention.backend import CommonAttentionMetadata
    from vllm.v1.attention.backends.mla import compressor_utils, indexer, sparse_swa

    missing_kernels.keep_prefix_caching()
    missing_kernels.draw_dummy_weights()
    CommonAttentionMetadata.token_to_req_indices = lambda batch, _: _requests(batch.query_start_loc).int()
    compressor_utils._COMPRESSED_SLOT_MAPPING_KERNEL = _find_compressed_slots
    indexer._BUILD_PREFILL_CHUNK_METADATA_KERNEL = _find_visible_keys
    # Only the kernels for GPUs read what these write.
    for unused in ("_COMPUTE_SWA_INDICES_AND_LENS_KERNEL", "_COMPUTE_PREFILL_METADATA_KERNEL"):
        setattr(sparse_swa, unused, lambda *_, **__: None)
    DeepseekV4CPUSparseSWAMetadataBuilder.build_tile_scheduler = lambda *_: collections.defaultdict(
        type(None)
    )


def _requests(bounds: Tensor) -> Tensor:
    """For each token of the batch."""
    return torch.repeat_interleave(bounds.diff().long())


def _positions(bounds: Tensor, lengths: Tensor) -> Tensor:
    requests = _requests(bounds)
    return torch.arange(len(requests)) + lengths[requests] - bounds[requests + 1]


def _find_compressed_slots(
    slots: Tensor,
    _own: Tensor,
    bounds: Tensor,
    lengths: Tensor,
    table: Tensor,
    size: int,
    ratio: int,
    *_: int,
) -> None:
    """The last token of each `ratio` writes their state."""
    positions = _positions(bounds, lengths)
    states = positions // ratio
    found = table[_requests(bounds), states // size] * size + states % size
    slots[: len(found)] = found.where((positions + 1) % ratio == 0, -1)


def _find_visible_keys(
    bounds: Tensor,
    lengths: Tensor,
    starts: Tensor,
    _rows: Tensor,
    _owners: Tensor,
    first: Tensor,
    end: Tensor,
    *_: int,
    **options: int,
) -> None:
    first.copy_(starts[_requests(bounds)])
    end.copy_(first + (_positions(bounds, lengths) + 1) // options["COMPRESS_RATIO"])
