"""vLLM's offloading to host memory, which refuses a server without a GPU, with plain copies for its kernels.

Its connector, its scheduler and its choice of what to keep are vLLM's own.
"""

import ctypes

from vllm.v1.kv_offload.base import OffloadingWorker, TransferResult
from vllm.v1.kv_offload.cpu.spec import CPUOffloadingSpec


class OnCpu(CPUOffloadingSpec):
    def get_worker(self, kv_caches) -> OffloadingWorker:
        return _Copies(kv_caches)


class _Copies(OffloadingWorker):
    """For a model with one group, and one block in each offloaded chunk."""

    def __init__(self, kv_caches) -> None:
        self._tensors = [one.tensor for one in kv_caches.tensors]
        self._kept: dict[tuple[int, int], bytes] = {}
        self._finished: list[TransferResult] = []

    def submit_store(self, job_id: int, device, host) -> bool:
        for name, address, size in self._pages(device, host):
            self._kept[name] = ctypes.string_at(address, size)
        self._finished.append(TransferResult(job_id, True))
        return True

    def submit_load(self, job_id: int, host, device, expedited: bool = False) -> bool:
        for name, address, size in self._pages(device, host):
            ctypes.memmove(address, self._kept[name], size)
        self._finished.append(TransferResult(job_id, True))
        return True

    def get_finished(self) -> list[TransferResult]:
        finished, self._finished = self._finished, []
        return finished

    def wait(self, job_ids: set[int]) -> None:
        """Every copy has ended by the time that it is submitted."""

    make_compute_wait = wait

    def _pages(self, device, host) -> list[tuple[tuple[int, int], int, int]]:
        """vLLM 0.36 names the engine's pages by their addresses, and 0.32 by their blocks."""
        if hasattr(device, "ptrs"):
            pages = list(zip(device.ptrs.tolist(), device.sizes.tolist(), strict=True))
        else:
            pages = [
                (t[block].data_ptr(), t[block].nbytes) for t in self._tensors for block in device.block_ids
            ]
        chunks = (host.chunk_ids if hasattr(host, "chunk_ids") else host.block_ids).tolist()
        return [((n // len(chunks), chunks[n % len(chunks)]), *page) for n, page in enumerate(pages)]


class HeldOnCpu(CPUOffloadingSpec):
    def get_worker(self, kv_caches) -> OffloadingWorker:
        return HeldCopies(kv_caches)


class HeldCopies(_Copies):
    """While they are held, copies to host memory are as late as a GPU's may be: made only when awaited."""

    are_held = False

    def __init__(self, kv_caches) -> None:
        super().__init__(kv_caches)
        self._waiting: dict[int, tuple] = {}

    def submit_store(self, job_id: int, device, host) -> bool:
        self._waiting[job_id] = device, host
        return True

    def get_finished(self) -> list[TransferResult]:
        self.wait(set() if self.are_held else set(self._waiting))
        return super().get_finished()

    def wait(self, job_ids: set[int]) -> None:
        for job_id in job_ids & self._waiting.keys():
            super().submit_store(job_id, *self._waiting.pop(job_id))

    make_compute_wait = wait
