"""What a worker's LoRA adapters hold.

vLLM knows an adapter by its name and path, which stay the same when it is retrained. A worker reads the files
when the adapter is added, and again whenever it has evicted it. So the worker hashes the tensors that it has
read, each time.
"""

import hashlib
import os
from typing import Any, NamedTuple

import torch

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
