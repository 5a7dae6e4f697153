"""A processor as the placer's GPU: the real kernels, with one thread a block, and CUDA's rules on pins."""

import ctypes
import functools
import subprocess
import tempfile

import torch
from kvtarn.engines._cuda import KERNELS, Cuda, CudaError

_PROGRAM = """
struct Index { unsigned x, y; };
constexpr Index threadIdx = {0, 0}, blockDim = {1, 1};
static thread_local Index blockIdx;
static void __syncthreads() {}
static void atomicAdd(unsigned long long* to, unsigned long long value) { *to += value; }
static unsigned long long __umul64hi(unsigned __int128 a, unsigned long long b) { return a * b >> 64; }
#define __device__ static
#define __global__
#define __shared__
#include KERNELS

extern "C" void Launch(void (*kernel)(void*, void*), unsigned width, unsigned objects, void* a, void* b) {
  for (blockIdx.y = objects; blockIdx.y-- > 0;) {
    for (blockIdx.x = width; blockIdx.x-- > 0;) kernel(a, b);
  }
}
"""


@functools.cache
def _library() -> ctypes.CDLL:
    with tempfile.NamedTemporaryFile(suffix=".so") as built:
        flags = ["-O2", "-std=c++17", "-shared", "-fPIC", "-fno-strict-aliasing", f'-DKERNELS="{KERNELS}"']
        subprocess.run(["c++", *flags, "-xc++", "-", "-o", built.name], input=_PROGRAM.encode(), check=True)
        return ctypes.CDLL(built.name)


class GpuOnCpu(Cuda):
    device = torch.device("cpu")

    def __init__(self) -> None:
        self._library = _library()
        self._pinned: dict[int, int] = {}

    def enter(self) -> None:
        pass

    def pin(self, address: int, size: int) -> None:
        if any(begin < address + size and address < end for begin, end in self._pinned.items()):
            raise CudaError("CUDA_ERROR_HOST_MEMORY_ALREADY_REGISTERED")
        self._pinned[address] = address + size

    def unpin(self, address: int) -> None:
        del self._pinned[address]

    def copy(self, lane: int, to: int, source: int, size: int) -> None:
        if any(begin <= source < end < source + size for begin, end in self._pinned.items()):
            raise CudaError("CUDA_ERROR_INVALID_VALUE")
        ctypes.memmove(to, source, size)

    def launch(self, lane: int, kernel: str, width: int, objects: int, *addresses: int) -> None:
        self._library.Launch(self._library[kernel], width, objects, *map(ctypes.c_void_p, (*addresses, 0)))

    def wait(self) -> None:
        pass


def gpu_for(device: torch.device) -> Cuda:
    return Cuda(device) if device.type == "cuda" else GpuOnCpu()
