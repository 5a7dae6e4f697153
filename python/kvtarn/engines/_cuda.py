"""The few calls to CUDA's driver that the placer makes, and the compiling of its kernels.

Each call to PyTorch trades the GIL with the engine, which may then keep it for milliseconds. So these go
through ctypes, and those that only queue work keep the GIL. PyTorch has loaded both libraries.
"""

import ctypes
from ctypes import byref, c_char_p, c_size_t, c_uint64, c_void_p
from pathlib import Path

import torch

KERNELS = Path(__file__).with_name("_kernels.cu")
LANES = 2

_THREADS = 256
_EVENT_THAT_SLEEPS = 0x1 | 0x2  # CU_EVENT_BLOCKING_SYNC and CU_EVENT_DISABLE_TIMING.


class CudaError(RuntimeError):
    pass


def compile_kernels(capability: tuple[int, int]) -> bytes:
    nvrtc = ctypes.CDLL(f"libnvrtc.so.{str(torch.version.cuda).partition('.')[0]}")
    program, size = c_void_p(), c_size_t()
    nvrtc.nvrtcCreateProgram(byref(program), KERNELS.read_bytes(), KERNELS.name.encode(), 0, None, None)
    try:
        options = (c_char_p * 2)(b"-std=c++17", b"-arch=sm_%d%d" % capability)
        if nvrtc.nvrtcCompileProgram(program, len(options), options) != 0:
            nvrtc.nvrtcGetProgramLogSize(program, byref(size))
            nvrtc.nvrtcGetProgramLog(program, log := ctypes.create_string_buffer(size.value + 1))
            raise CudaError(
                f"kvtarn cannot compile its kernels; turn verify_on_gpu off: {log.value.decode()}"
            )
        nvrtc.nvrtcGetCUBINSize(program, byref(size))
        nvrtc.nvrtcGetCUBIN(program, binary := ctypes.create_string_buffer(size.value))
        return binary.raw
    finally:
        nvrtc.nvrtcDestroyProgram(byref(program))


class Cuda:
    """One GPU, with a stream for each lane. Addresses are plain numbers."""

    def __init__(self, device: torch.device) -> None:
        self.device = device
        self._quick, self._slow = ctypes.PyDLL("libcuda.so.1"), ctypes.CDLL("libcuda.so.1")
        self._copy = self._quick.cuMemcpyAsync
        self._copy.argtypes = [c_uint64, c_uint64, c_size_t, c_void_p]
        # Their kernels are short, and a load waits for each, so they go ahead of the engine's.
        self._streams = [c_void_p(torch.cuda.Stream(device, priority=-1).cuda_stream) for _ in range(LANES)]
        self._context, module = c_void_p(), c_void_p()
        self._check(self._slow.cuStreamGetCtx(self._streams[0], byref(self._context)))
        self.enter()
        binary = compile_kernels(torch.cuda.get_device_capability(device))
        self._check(self._slow.cuModuleLoadData(byref(module), binary))
        self._kernels = {name: c_void_p() for name in ("SumStored", "Judge", "Unpack", "SumRaw", "Scatter")}
        for name, kernel in self._kernels.items():
            self._check(self._slow.cuModuleGetFunction(byref(kernel), module, name.encode()))
        self._events = [c_void_p() for _ in range(LANES)]
        for event in self._events:
            self._check(self._slow.cuEventCreate(byref(event), _EVENT_THAT_SLEEPS))

    def enter(self) -> None:
        """Lets the calling thread make the other calls."""
        self._check(self._quick.cuCtxSetCurrent(self._context))

    def pin(self, address: int, size: int) -> None:
        self._check(self._slow.cuMemHostRegister_v2(c_void_p(address), c_size_t(size), 0))

    def unpin(self, address: int) -> None:
        self._check(self._slow.cuMemHostUnregister(c_void_p(address)))

    def copy(self, lane: int, to: int, source: int, size: int) -> None:
        """One side is on the device, and the other within one pinned range."""
        self._check(self._copy(to, source, size, self._streams[lane]))

    def launch(self, lane: int, kernel: str, width: int, objects: int, *addresses: int) -> None:
        values = [c_uint64(address) for address in addresses]
        arguments = (c_void_p * len(values))(*map(ctypes.addressof, values))
        shape = (width, objects, 1, _THREADS, 1, 1)
        self._check(
            self._quick.cuLaunchKernel(self._kernels[kernel], *shape, 0, self._streams[lane], arguments, None)
        )

    def wait(self) -> None:
        """For every lane. It gives up the GIL once."""
        for stream, event in zip(self._streams[1:], self._events[1:], strict=True):
            self._check(self._quick.cuEventRecord(event, stream))
            self._check(self._quick.cuStreamWaitEvent(self._streams[0], event, 0))
        self._check(self._quick.cuEventRecord(self._events[0], self._streams[0]))
        self._check(self._slow.cuEventSynchronize(self._events[0]))

    def _check(self, code: int) -> None:
        if code != 0:
            self._quick.cuGetErrorName(code, byref(name := c_char_p()))
            raise CudaError(name.value.decode() if name.value else f"CUDA's error {code}")
