"""What the load asks for. Everything follows from a key or the time, so clients need not talk."""

import hashlib
import math

import kvtarn
import numpy

# Each namespace, and how many whole copies its objects get. None is the pool's default: pieces with parity,
# or two copies of a small object. Only "brief" is cleared under load.
REPLICAS = {"usual": None, "single": 1, "double": 2, "brief": 3}
SMALLEST = 8
LARGEST = 6 << 20
LAYOUT = kvtarn.Layout("bfloat16", planes=2, block_tokens=4, row=32)
_PACKED = 23 / 32
_LEAST_STATE = 4096
_GROUP_END = "#"  # In the name of a grouped key, after that of its group.


def _number(*parts: object) -> int:
    return int.from_bytes(hashlib.sha256(repr(parts).encode()).digest()[:8])


def prompt(number: int) -> tuple[str, list[str]]:
    """A namespace, and one to six plain keys, or twice as many of one group, which make runs."""
    draw = _number(number)
    namespace = ("single", "double", "brief", *["usual"] * 5)[draw % 8]
    chunks = 1 + draw // 8 % 6
    if draw // 48 % 5 < 2:
        return namespace, [f"{number}{_GROUP_END}{chunk}" for chunk in range(2 * chunks)]
    return namespace, [f"{number}/{chunk}" for chunk in range(chunks)]


def is_grouped(key: str) -> bool:
    return _GROUP_END in key


def pool_key(key: str) -> bytes:
    """What the pool is given for the key of this name."""
    group = kvtarn.group_keys([key.partition(_GROUP_END)[0]])[0] if is_grouped(key) else b""
    return group + key.encode()


def _drawn_size(key: str) -> int:
    """Every power of two between the limits is as likely as the next. A group's keys have one size."""
    share = _number(key.partition(_GROUP_END)[0]) / 2**64
    return int(SMALLEST * math.exp(share * math.log(_largest_for(key) / SMALLEST)))


def _largest_for(key: str) -> int:
    return LARGEST // 2 if is_grouped(key) else LARGEST


def is_state(key: str) -> bool:
    """Half of the keys that are not tiny have bytes that pack. The others' are random."""
    return _drawn_size(key) >= _LEAST_STATE and _number("state", key.partition(_GROUP_END)[0]) % 2 == 0


def size_of(key: str) -> int:
    """State is larger, so that it takes as much of the pool and its links once it is packed."""
    if not is_state(key):
        return _drawn_size(key)
    size = min(int(_drawn_size(key) / _PACKED), _largest_for(key))
    return size - size % LAYOUT.block_bytes


def stored_size_of(key: str) -> int:
    return int(size_of(key) * _PACKED) if is_state(key) else size_of(key)


def payload(namespace: str, key: str, write: int) -> numpy.ndarray:
    """Bytes that begin with the write's number. No two writes share any, even of the same key."""
    size = size_of(key)
    words = numpy.random.SFC64(_number(namespace, key, write)).random_raw((size + 7) // 8)
    if is_state(key):  # Any sign and mantissa, and one of four exponents.
        words &= 0x81FF_81FF_81FF_81FF
        words |= 0x3C00_3C00_3C00_3C00
    words[0] = write
    return words.view(numpy.uint8)[:size]


def writer_of(namespace: str, key: str, data) -> int | str:
    """The write whose bytes these are, or "wrong"."""
    data = numpy.frombuffer(data, numpy.uint8)
    write = int.from_bytes(data[:8].tobytes(), "little")
    return write if numpy.array_equal(data, payload(namespace, key, write)) else "wrong"
