"""Races that a test makes on purpose."""

import ctypes

_racy: list[bytearray] = []  # Never freed, since the sanitizer would go on ignoring whatever came next there.


def racy_buffer(size: int) -> bytearray:
    """A buffer in which ThreadSanitizer reports no race. It still watches all other memory."""
    buffer = bytearray(size)
    if ignore := getattr(ctypes.CDLL(None), "AnnotateBenignRaceSized", None):
        _racy.append(buffer)
        ignore(b"", 0, ctypes.byref(ctypes.c_char.from_buffer(buffer)), ctypes.c_size_t(size), b"on purpose")
    return buffer
