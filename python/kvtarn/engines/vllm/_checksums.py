"""Hashes the weights that a worker's model has now."""

import hashlib
from collections.abc import Iterable, Iterator
from typing import Any

import torch
from vllm.config import VllmConfig
from vllm.model_executor.layers.linear import LinearBase
from vllm.model_executor.model_loader.weight_checksum import compute_tensor_digests
from vllm.platforms import current_platform
from vllm.v1.worker.worker_base import WorkerBase

from kvtarn.engines._callers import held_by_callers

_ROWS_AT_ONCE = 256
# The load formats that take the weights from the memory of another process.
_FROM_A_PEER = ("model_share", "modelexpress", "ipc_cache")


def copied_weights(config: VllmConfig) -> dict[str, Any]:
    """A starting worker's facts. Its peer may no longer have had the weights that the revision names."""
    if config.load_config.load_format not in _FROM_A_PEER:
        return {}
    return {"copied_weights": sorted(checksums(held_by_callers(WorkerBase)[0]).items())}


def checksums(worker: Any) -> dict[str, str]:
    """The SHA-256 of each parameter, of each buffer that a checkpoint may set, and of each packed layer."""
    model = worker.get_model()
    digests = dict(compute_tensor_digests(model))
    for path, module in model.named_modules():
        for name, buffer in module.named_buffers(recurse=False):
            if name not in module._non_persistent_buffers_set:
                digests[f"{path}.{name}"] = _digest([buffer])
        if _is_packed(module):
            digests[path] = _digest(_unpacked(module))
    return digests


def _is_packed(module: torch.nn.Module) -> bool:
    """A CPU's kernels keep a linear layer's weights to themselves, and empty or drop the parameter."""
    if not (current_platform.is_cpu() and isinstance(module, LinearBase)):
        return False
    return getattr(module, "weight", ()) is None or any(one.numel() == 0 for one in module.parameters())


@torch.inference_mode()
def _unpacked(layer: Any) -> Iterator[torch.Tensor]:
    """Its product with the identity. Each sum has one term, so no kernel's order of adding can change it."""
    inputs = torch.arange(getattr(layer, "input_size_per_partition", layer.input_size))
    for rows in inputs.split(_ROWS_AT_ONCE):
        yield layer.quant_method.apply(layer, (rows[:, None] == inputs).to(layer.params_dtype), None)


def _digest(tensors: Iterable[torch.Tensor]) -> str:
    digest = hashlib.sha256()
    for tensor in tensors:
        digest.update(tensor.detach().cpu().contiguous().view(-1).view(torch.uint8).numpy())
    return digest.hexdigest()
