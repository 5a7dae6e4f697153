"""Bytes that any reader can check, and that pack as attention state does."""

import hashlib

import kvtarn
import numpy

LAYOUT = kvtarn.Layout("bfloat16", planes=2, block_tokens=16, row=64)
_MOST_DRAWN_BYTES = 16 << 20


def state(key: str, size: int) -> bytes:
    """Normal values in LAYOUT, with a scale for each channel. Past 16 MiB only their low bits are new."""
    random = numpy.random.default_rng(int.from_bytes(hashlib.sha256(key.encode()).digest()[:16]))
    blocks = -(-min(size, _MOST_DRAWN_BYTES) // LAYOUT.block_bytes)
    values = random.standard_normal((blocks, LAYOUT.planes, LAYOUT.block_tokens, LAYOUT.row), numpy.float32)
    values *= numpy.exp2(random.uniform(-6, 6, (LAYOUT.planes, 1, LAYOUT.row))).astype(numpy.float32)
    drawn = (values.view(numpy.uint32) >> 16).astype(numpy.uint16).ravel()
    return b"".join((drawn ^ numpy.uint16(turn)).tobytes() for turn in range(-(-size // drawn.nbytes)))[:size]


def overflowing_state(key: str, size: int) -> bytes:
    """It looks like state, but every seventh value is far too large or too small."""
    values = numpy.frombuffer(state(key, size), numpy.uint16).copy()
    values[::7] |= 0x7000
    values[::14] &= 0x8FFF
    return values.tobytes()
