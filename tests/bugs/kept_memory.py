"""A node's kept memory, in the folder and under the uid that the chart gives it, can be forged and squatted.

Forged: root with the host's /dev/shm and no token, as the chart's example engine is, adds an object under a
key of its choice. Squatted: any user makes the folder first, and the node no longer starts. Passes if neither
works.
"""

import ctypes
import hashlib
import os
import shutil
import struct
import subprocess
import time
from pathlib import Path

from harness import BINARY, MIB, free_address
from lib import TOKEN, key_of, message_type, new_pool, tenant
from verdict import verdict

FOLDER, NAMESPACE, FORGED = (
    Path("/dev/shm/kvtarn-memory-kvtarn-kvtarn"),
    "bank/model",
    b"FORGED-BY-ENGINE" * 4096,
)


class Sum(ctypes.Structure):
    _fields_ = [("low", ctypes.c_uint64), ("high", ctypes.c_uint64)]


xxh = ctypes.CDLL("libxxhash.so.0")
xxh.XXH3_64bits.restype, xxh.XXH3_128bits.restype = ctypes.c_uint64, Sum
xxh.XXH3_64bits.argtypes = xxh.XXH3_128bits.argtypes = [ctypes.c_char_p, ctypes.c_size_t]


def as_user(uid):
    return ["setpriv", f"--reuid={uid}", f"--regid={uid}", "--clear-groups"]


def start_node():
    flags = [
        "--name=n",
        f"--listen={listen}",
        f"--address={pool.address}",
        "--memory=64MiB",
        "--log-level=error",
    ]
    flags += ["--token-file=/dev/shm/token", f"--memory-dir={FOLDER}"]
    node = subprocess.Popen([*as_user(65534), "/dev/shm/kvtarn", "node", *flags])
    time.sleep(2.5)
    return node


def stop(node):
    node.terminate()
    node.wait()


def forge(key):
    """Copies a row of the image's table, points it at new bytes, and mends every checksum."""
    table = message_type("node.ImageTable").FromString((FOLDER / "table").read_bytes()[:-8])
    with open(FOLDER / "part-00", "r+b") as part:
        part.seek(MIB), part.write(FORGED)
    replica = table.replicas.add()
    replica.CopyFrom(table.replicas[0])
    row, total = replica.row, xxh.XXH3_128bits(FORGED, len(FORGED))
    replica.id, row.object.id, row.extents[0] = replica.id + 8, row.object.id - 1000, MIB
    row.object.key.ParseFromString(key_of(key, NAMESPACE).SerializeToString())
    row.payload_sum.high, row.payload_sum.low = total.high, total.low
    words = struct.unpack(
        "<4Q", hashlib.sha256(struct.pack("<Q", len(NAMESPACE)) + (NAMESPACE + key).encode()).digest()
    )
    row.object.checksum.high, row.object.checksum.low = (
        (total.high + words[2]) % 2**64,
        (total.low + words[3]) % 2**64,
    )
    s = (FOLDER / "part-00").stat()
    line = f"part-00 inode={s.st_ino} bytes={s.st_size} changed={s.st_ctime_ns // 10**9}.{s.st_ctime_ns % 10**9:09d}"
    table.origin = "\n".join(
        line if each.startswith("part-00") else each for each in table.origin.split("\n")
    )
    text = table.SerializeToString()
    (FOLDER / "table").write_bytes(text + struct.pack("<Q", xxh.XXH3_64bits(text, len(text))))


pool, listen = new_pool(nodes=2, token=TOKEN), free_address()
pool.kill(*pool.names("node"))
time.sleep(2)
shutil.copy(BINARY, "/dev/shm/kvtarn")
Path("/dev/shm/token").write_text(TOKEN)
os.chown("/dev/shm/token", 65534, 65534), os.chmod("/dev/shm/token", 0o600)
node, bank = start_node(), tenant(pool, "bank", replicas=1, timeout=3)
assert bank.put("a", b"BANK-SECRET-KV!!" * 4096).value == "stored"
stop(node)
print("root finds the tenant's bytes in the image:", b"BANK-SECRET" in (FOLDER / "part-00").read_bytes())

forge("never-put")
node = start_node()
served = bank.get("never-put") is not None
subprocess.run([*as_user(4242), "mkdir", "-m", "700", FOLDER])
stop(node)
blocked = start_node().poll() is not None
verdict(
    served or blocked,
    f"a forged object is served: {served}; a stranger's mkdir keeps the node from starting: {blocked}",
)
