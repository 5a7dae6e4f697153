"""Races that a test makes on purpose."""

import contextlib
import ctypes
import os
from collections.abc import Iterable, Iterator
from pathlib import Path

_PTRACE_DETACH, _PTRACE_SEIZE, _PTRACE_INTERRUPT = 17, 0x4206, 0x4207
_WAIT_FOR_THREADS = 0x40000000  # __WALL

_racy: list[bytearray] = []  # Never freed, since the sanitizer would go on ignoring whatever came next there.


def racy_buffer(size: int) -> bytearray:
    """A buffer in which ThreadSanitizer reports no race. It still watches all other memory."""
    buffer = bytearray(size)
    if ignore := getattr(ctypes.CDLL(None), "AnnotateBenignRaceSized", None):
        _racy.append(buffer)
        ignore(b"", 0, ctypes.byref(ctypes.c_char.from_buffer(buffer)), ctypes.c_size_t(size), b"on purpose")
    return buffer


def _ptrace(request: int, thread: int) -> None:
    if ctypes.CDLL(None, use_errno=True).ptrace(request, thread, None, None) != 0:
        raise OSError(ctypes.get_errno(), f"cannot trace thread {thread}")


@contextlib.contextmanager
def threads_paused(pids: Iterable[int], name: str) -> Iterator[None]:
    """Stops each process's thread of this name. Its others run on."""
    files = [file for pid in pids for file in Path(f"/proc/{pid}/task").glob("*/comm")]
    threads = [int(file.parent.name) for file in files if file.read_text().strip() == name]
    assert threads, f"no thread is named {name}"
    with contextlib.ExitStack() as stack:
        for thread in threads:
            _ptrace(_PTRACE_SEIZE, thread)
            _ptrace(_PTRACE_INTERRUPT, thread)
            os.waitpid(thread, _WAIT_FOR_THREADS)
            stack.callback(_ptrace, _PTRACE_DETACH, thread)
        yield
