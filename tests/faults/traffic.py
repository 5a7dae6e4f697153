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


def size_of(key: str) -> int:
    """Every power of two between the limits is as likely as the next. A group's keys have one size."""
    largest = LARGEST // 2 if is_grouped(key) else LARGEST
    return int(
        SMALLEST * math.exp(_number(key.partition(_GROUP_END)[0]) / 2**64 * math.log(largest / SMALLEST))
    )


def payload(namespace: str, key: str, write: int) -> numpy.ndarray:
    """Bytes that begin with the write's number. No two writes share any, even of the same key."""
    size = size_of(key)
    words = numpy.random.SFC64(_number(namespace, key, write)).random_raw((size + 7) // 8)
    words[0] = write
    return words.view(numpy.uint8)[:size]


def writer_of(namespace: str, key: str, data) -> int | str:
    """The write whose bytes these are, or "wrong"."""
    data = numpy.frombuffer(data, numpy.uint8)
    write = int.from_bytes(data[:8].tobytes(), "little")
    return write if numpy.array_equal(data, payload(namespace, key, write)) else "wrong"
