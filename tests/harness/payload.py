"""Bytes that any reader can check."""

import hashlib

import numpy

from harness.clients import as_from_afar, near_bytes

KIB = 1 << 10
MIB = 1 << 20


def payload(key: str, size: int) -> bytes:
    """`size` bytes that depend on the key and never repeat, so a misplaced piece shows."""
    seed = int.from_bytes(hashlib.sha256(key.encode()).digest()[:16])
    return numpy.random.SFC64(seed).random_raw((size + 7) // 8).tobytes()[:size]


def save(client, prefix: str, count: int, size: int) -> dict[str, bytes]:
    """Puts `count` new objects, each of which must be stored, and returns them by key."""
    objects = {key: payload(key, size) for key in (f"{prefix}-{i}" for i in range(count))}
    for key, data in objects.items():
        assert client.put(key, data).value == "stored", key
    return objects


def missing(client, objects: dict[str, bytes]) -> list[str]:
    """The keys that miss, here or on a machine that has no near copy of them. Wrong bytes fail the test."""
    found, near = {}, []
    for key in objects:
        before = near_bytes(client)
        found[key] = client.get(key)
        if found[key] == objects[key] and near_bytes(client) > before:
            near.append(key)
    found |= {key: as_from_afar(client).get(key) for key in near}
    wrong = [key for key, data in found.items() if data not in (None, objects[key])]
    assert not wrong, f"wrong bytes for {wrong}"
    return [key for key, data in found.items() if data is None]
