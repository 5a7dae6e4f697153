"""Bytes that any reader can check."""

import hashlib

import numpy

KIB = 1 << 10
MIB = 1 << 20


def payload(key: str, size: int) -> bytes:
    """`size` bytes that depend on the key and never repeat, so a misplaced piece shows."""
    seed = int.from_bytes(hashlib.sha256(key.encode()).digest()[:16])
    return numpy.random.SFC64(seed).random_raw((size + 7) // 8).tobytes()[:size]
