"""Makes a stored memory image one that this machine has just written.

An image names its boot, its files' inodes and its expiry, so that a copy is refused. Only those are replaced.
The rest of the table keeps its bytes, and never passes through today's definitions, which are under test.
"""

import ctypes
import hmac
import struct
import time
from pathlib import Path

_ORIGIN, _EXPIRY, _SIGNATURE = b"\x0a", b"\x10", b"\x3a\x40"  # How these fields begin.
_SIGNATURE_BYTES = 66
_HASH_BYTES = 8
_KEPT_FOR_S = 120  # The default of the releases that made the fixtures.


def claim_for_this_machine(image: Path, node: str, token: str, stopped_for_s: int) -> None:
    table = (image / "table").read_bytes()[:-_HASH_BYTES]
    length, at = _read_varint(table, len(_ORIGIN))
    assert table.startswith(_ORIGIN) and table.startswith(_EXPIRY, at + length)
    rest = table[_read_varint(table, at + length + len(_EXPIRY))[1] :]

    origin = _origin(image, node).encode()
    expires_us = max(1, int((time.monotonic() + _KEPT_FOR_S - stopped_for_s) * 1e6))
    table = _ORIGIN + _varint(len(origin)) + origin + _EXPIRY + _varint(expires_us) + rest
    if table[-_SIGNATURE_BYTES:].startswith(_SIGNATURE):
        table = _signed_again(table, token, [token])
    write_table(image, table)


def sign_instead(image: Path, token: str, signers: list[str]) -> None:
    """Replaces the token's signature with theirs."""
    write_table(image, _signed_again((image / "table").read_bytes()[:-_HASH_BYTES], token, signers))


def write_table(image: Path, table: bytes) -> None:
    """Adds the hash."""
    xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    xxh3.restype, xxh3.argtypes = ctypes.c_uint64, [ctypes.c_char_p, ctypes.c_size_t]
    (image / "table").write_bytes(table + struct.pack("<Q", xxh3(table, len(table))))


def _origin(image: Path, node: str) -> str:
    text = f"{node}\n" + Path("/proc/sys/kernel/random/boot_id").read_text()
    for part in sorted(image.glob("part-*")):
        facts = part.stat()
        seconds, nanoseconds = divmod(facts.st_ctime_ns, 10**9)
        text += (
            f"{part.name} inode={facts.st_ino} bytes={facts.st_size} changed={seconds}.{nanoseconds:09d}\n"
        )
    return text


def _signed_again(table: bytes, token: str, signers: list[str]) -> bytes:
    """With the image's own key, so that its replicas' tags stay good (src/node/shell/memory/image_key.cc)."""

    def mac(secret: str, *fields: bytes) -> bytes:
        return hmac.digest(
            secret.encode(), b"".join(b"%d:%s" % (len(each), each) for each in fields), "sha256"
        )

    def mask(secret: str, proof: bytes, key: bytes) -> bytes:
        return bytes(a ^ b for a, b in zip(mac(secret, b"memory image key", proof), key, strict=True))

    body, key = table[:-_SIGNATURE_BYTES], mask(token, table[-64:-32], table[-32:])
    proofs = {signer: mac(signer, b"memory image", key, body) for signer in signers}
    return body + b"".join(_SIGNATURE + proof + mask(signer, proof, key) for signer, proof in proofs.items())


def _varint(number: int) -> bytes:
    return bytes([number]) if number < 0x80 else bytes([number & 0x7F | 0x80]) + _varint(number >> 7)


def _read_varint(data: bytes, at: int) -> tuple[int, int]:
    """Its value, and where it ends."""
    if data[at] < 0x80:
        return data[at], at + 1
    high, end = _read_varint(data, at + 1)
    return high << 7 | data[at] & 0x7F, end
