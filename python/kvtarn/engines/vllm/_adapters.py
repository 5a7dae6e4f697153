"""What a worker's LoRA adapters hold.

vLLM knows an adapter by its name and path, which stay the same when it is retrained. A worker reads the files
when the adapter is added, and again whenever it has evicted it. So the worker hashes the tensors that it has
read, each time.
"""

import functools
import hashlib
import os
from collections.abc import Callable
from typing import Any, NamedTuple

import torch
import vllm
from vllm.config import VllmConfig
from vllm.lora.ops.torch_ops import lora_ops
from vllm.lora.punica_wrapper import punica_cpu

Files = tuple[tuple[str, int, int], ...]


class Adapter(NamedTuple):
    files: Files  # As they were before they were read.
    digest: str
    replacements: int  # How often the worker has read something else under this adapter's number.


def files_in(folder: str) -> Files:
    """The path, size and time of change of an adapter's files. Nothing if they are not on this machine."""
    try:
        paths = sorted(entry.path for entry in os.scandir(folder) if entry.name.startswith("adapter_"))
        return tuple((path, (found := os.stat(path)).st_size, found.st_ctime_ns) for path in paths)
    except OSError:
        return ()


class LoadedAdapters:
    """By vLLM's number for each. One that has been evicted stays listed."""

    def __init__(self) -> None:
        self._adapters: dict[int, Adapter] = {}
        # Both are since the scheduler last took the list.
        self.have_news = False
        self.were_replaced = False

    def watch(self, manager: Any) -> None:
        load = manager._load_adapter

        def watched(request: Any) -> Any:
            files = files_in(request.lora_path)
            model = load(request)
            self._note(request.lora_int_id, files, _detach_and_hash(model))
            return model

        manager._load_adapter = watched

    def take(self) -> tuple[dict[int, Adapter], bool]:
        """The list, and whether any on it was replaced."""
        were_replaced, self.were_replaced, self.have_news = self.were_replaced, False, False
        return dict(self._adapters), were_replaced

    def _note(self, number: int, files: Files, digest: str) -> None:
        old = self._adapters.get(number)
        if old is None or (old.files, old.digest) != (files, digest):
            self._adapters[number] = Adapter(files, digest, old.replacements + 1 if old else 0)
            self.have_news = True
            self.were_replaced |= old is not None


def confine_adapters(config: VllmConfig) -> dict[str, Any]:
    """Keeps a worker's adapters off the base model's tokens. Gives the facts that say so.

    On a CPU, vLLM 0.32 takes a token's slot of -1, which means no adapter, for the last one. It compiles no
    model that has adapters there, so the kernels can be replaced after the model has been loaded.
    """
    leaks = vllm.__version__.startswith("0.32.") and config.device_config.device_type == "cpu"
    if config.lora_config is None or not leaks:
        return {}
    _mask_kernels()
    return {"adapters": "only on their own tokens"}  # The pool may hold wrong state under facts without this.


@functools.cache
def _mask_kernels() -> None:
    def masked(kernel: Callable[..., None], inputs: torch.Tensor, *rest: Any, **options: Any) -> None:
        _weights, _output, slots, *_ = rest
        kernel(inputs.masked_fill(slots[:, None] < 0, 0), *rest, **options)

    for module in (lora_ops, punica_cpu):
        for name in ("bgmv_shrink", "bgmv_expand", "bgmv_expand_slice"):
            setattr(module, name, functools.partial(masked, getattr(module, name)))


def _detach_and_hash(model: Any) -> str:
    """A tensor that is not pinned may still map its file, and would change with that. So it is copied."""
    digest = hashlib.sha256(ascii((model.rank, model.is_3d_lora_weight)).encode())
    for name, layer in sorted(model.loras.items()):
        for field, value in sorted(vars(layer).items()):
            if isinstance(value, torch.Tensor):
                setattr(layer, field, value := value if value.is_pinned() else value.clone())
                digest.update(ascii((name, field, value.dtype, value.shape)).encode())
                digest.update(value.contiguous().view(torch.uint8).numpy())
            else:
                digest.update(ascii((name, field, value)).encode())
    return digest.hexdigest()
