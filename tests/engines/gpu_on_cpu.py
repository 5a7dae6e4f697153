"""A processor as the placer's GPU: the real kernels, with five threads a block, and CUDA's rules on pins."""

import ctypes
import functools
import subprocess
import tempfile

import torch
from kvtarn.engines._cuda import KERNELS, Cuda, CudaError

# Each thread runs alone up to its next barrier, so a missing one shows. Blocks differ in which goes first.
_PROGRAM = """
#include <ucontext.h>
struct Index { unsigned x, y; };
constexpr Index blockDim = {5, 1};
static thread_local Index blockIdx, threadIdx;
static thread_local ucontext_t launcher, threads[blockDim.x];
static thread_local bool waits[blockDim.x];

static void __syncthreads() {
  waits[threadIdx.x] = true;
  swapcontext(&threads[threadIdx.x], &launcher);
}
static void atomicAdd(unsigned long long* to, unsigned long long value) { *to += value; }
static unsigned long long __umul64hi(unsigned __int128 a, unsigned long long b) { return a * b >> 64; }
#define __device__ static
#define __global__
#define __shared__ static thread_local
#include KERNELS

static void RunBlock(void (*kernel)(), void* a, void* b) {
  char stacks[blockDim.x][16 << 10];
  for (unsigned i = 0; i < blockDim.x; ++i) {
    threads[i].uc_stack.ss_sp = stacks[i];
    threads[i].uc_stack.ss_size = sizeof stacks[i];
    threads[i].uc_link = &launcher;
    makecontext(&threads[i], kernel, 2, a, b);
  }
  for (unsigned waiting = blockDim.x; waiting > 0;) {
    if (waiting != blockDim.x) __builtin_trap();  // Some have ended while others wait at a barrier.
    waiting = 0;
    for (unsigned i = 0; i < blockDim.x; ++i) {
      threadIdx.x = (blockIdx.x + blockIdx.y) % 2 ? i : blockDim.x - 1 - i;
      waits[threadIdx.x] = false;
      swapcontext(&launcher, &threads[threadIdx.x]);
      waiting += waits[threadIdx.x];
    }
  }
}

extern "C" void Launch(void (*kernel)(), unsigned width, unsigned objects, void* a, void* b) {
  for (ucontext_t& thread : threads) getcontext(&thread);
  for (blockIdx.y = objects; blockIdx.y-- > 0;) {
    for (blockIdx.x = width; blockIdx.x-- > 0;) RunBlock(kernel, a, b);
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
