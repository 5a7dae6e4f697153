"""What somebody can do to a memory image who has its files, as root has, and no token."""

import ctypes
import hashlib
import struct
from pathlib import Path

from harness.payload import MIB
from harness.wire import message_type

_HASH_BYTES = 8


class _Sum(ctypes.Structure):
    _fields_ = (("low", ctypes.c_uint64), ("high", ctypes.c_uint64))


def forge(image: Path, key: str, *, as_last_release: bool) -> None:
    """Adds an object under `key`, and mends every checksum.

    The image must hold one object, of the default namespace and under 256 KiB. `as_last_release` also removes
    all that release 0.2.0 would not have written.
    """
    xxh = ctypes.CDLL("libxxhash.so.0")
    xxh.XXH3_64bits.restype, xxh.XXH3_128bits.restype = ctypes.c_uint64, _Sum
    xxh.XXH3_64bits.argtypes = xxh.XXH3_128bits.argtypes = [ctypes.c_char_p, ctypes.c_size_t]

    table = message_type("node.ImageTable").FromString((image / "table").read_bytes()[:-_HASH_BYTES])
    (genuine,) = table.replicas
    replica = table.replicas.add()
    replica.CopyFrom(genuine)
    row, forged = replica.row, b"F" * genuine.row.object.size_bytes
    with open(image / "part-00", "r+b") as part:
        part.seek(MIB)
        part.write(forged)
    # A later id than any that the leader has issued would give the forgery away.
    replica.id, row.object.id, row.extents[0] = replica.id + 8, row.object.id - 1000, MIB
    total = xxh.XXH3_128bits(forged, len(forged))
    words = struct.unpack("<4Q", hashlib.sha256(struct.pack("<Q", 7) + b"default" + key.encode()).digest())
    row.object.key.high, row.object.key.low = words[:2]
    row.payload_sum.high, row.payload_sum.low = total.high, total.low
    row.object.checksum.high = (total.high + words[2]) % 2**64
    row.object.checksum.low = (total.low + words[3]) % 2**64

    facts = (image / "part-00").stat()
    seconds, nanoseconds = divmod(facts.st_ctime_ns, 10**9)
    line = f"part-00 inode={facts.st_ino} bytes={facts.st_size} changed={seconds}.{nanoseconds:09d}"
    table.origin = "\n".join(
        line if each.startswith("part-00") else each for each in table.origin.split("\n")
    )
    if as_last_release:
        for field in ("signatures", "horizons", "has_horizons", "format", "notebook"):
            table.ClearField(field)
        for each in table.replicas:
            each.ClearField("tag")
    text = table.SerializeToString()
    # In place, since `kvtarn release-memory` deletes an image whose table it finds empty.
    with open(image / "table", "r+b") as file:
        file.write(text + struct.pack("<Q", xxh.XXH3_64bits(text, len(text))))
        file.truncate()
