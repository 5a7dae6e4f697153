"""A node of 96 GB whose 2 TB SSD is full of 1 MiB replicas (the pieces of 4 MiB chunks) restarts, and never
joins the pool again.

Each metadata server asks for the inventories of all its shards in one frame. The node lists them in one go,
and sends no heartbeat meanwhile. That takes over 1.5 s, so it is called absent and the inventories are given
up. When it is heard again they all begin afresh. The same follows a rebuild of the index, for every node at
once.

The servers are the real ones. A preloaded shim lets the node run on a small machine: its 96 GB are one 64 MiB
file mapped over and over, and its segment files are sparse. The catalogue is written here, for objects that
are all zeros.

Passes if the node is attached within 75 s of opening its SSD, or has got a tenth of its objects listed by
then. full_ssd_never_attaches [REPLICAS=1850000 [METADATA_SERVERS=3]]; 200000 is a control, and such a node
may list 3090000. The number at which it begins depends on the processor, and grows with the number of
metadata servers.
"""

import ctypes
import hashlib
import random
import sqlite3
import struct
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from harness import MIB, Pool, start, wait_until
from harness.wire import field, namespace_id, varint
from verdict import verdict

COUNT, METAS = (int(word) for word in sys.argv[1:] + ["1850000", "3"][len(sys.argv) - 1 :])
NODE, SSD, SEGMENT, BLOCK = "store-a", 2 * 10**12, 16 << 30, 256 << 10
SIZE = min(MIB, SSD // COUNT // BLOCK * BLOCK)
SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
#define REAL(name) ((__typeof__(name)*)dlsym(RTLD_NEXT, #name))
static char* arena;
static size_t arena_bytes, stretch = 64 << 20;
static void* Unmap(void* unused) {  // So that the node does not look as if it held all that.
  for (int i = 0; i < 400; ++i) usleep(20000), madvise(arena, arena_bytes, MADV_DONTNEED);
  return unused;
}
void* mmap(void* at, size_t bytes, int protection, int flags, int fd, off_t offset) {
  if (bytes < 64ul << 30 || protection == PROT_NONE) return REAL(mmap)(at, bytes, protection, flags, fd, offset);
  arena = REAL(mmap)(0, bytes + 2 * stretch, PROT_NONE, flags | MAP_NORESERVE, -1, 0);
  arena += -(size_t)arena % stretch, arena_bytes = bytes, fd = open(getenv("ARENA"), O_RDWR);
  for (size_t i = 0; i < bytes; i += stretch) REAL(mmap)(arena + i, stretch, protection, MAP_SHARED | MAP_FIXED, fd, 0);
  pthread_t thread;
  pthread_create(&thread, 0, Unmap, 0);
  return arena;
}
int fallocate(int fd, int mode, off_t offset, off_t bytes) { return errno = EOPNOTSUPP, -1; }
FILE* fopen64(const char* path, const char* mode) {
  return strcmp(path, "/proc/meminfo") && strcmp(path, "/proc/self/cgroup") ? REAL(fopen64)(path, mode) : 0;
}
"""


class Hash(ctypes.Structure):
    _fields_ = [("low", ctypes.c_uint64), ("high", ctypes.c_uint64)]


def write_catalogue(path):
    xxhash = ctypes.CDLL("libxxhash.so.0")
    short, long = xxhash.XXH3_64bits_withSeed, xxhash.XXH3_128bits_withSeed
    short.restype, long.restype = ctypes.c_int64, Hash
    short.argtypes = long.argtypes = [ctypes.c_char_p, ctypes.c_size_t, ctypes.c_uint64]
    blocks = [long(bytes(BLOCK), BLOCK, i) for i in range(SIZE // BLOCK)]
    high, low = sum(block.high for block in blocks), sum(block.low for block in blocks)
    space, prefix, draw = namespace_id("default"), struct.pack("<Q", 7) + b"default", random.Random(1)
    payload_sum, size = field(3, struct.pack("<BQBQ", 9, high % 2**64, 17, low % 2**64)), varint(SIZE)
    layout = struct.Struct("<BBBQBQBQBQB3sBBBBBQBQBBBI")  # A wire.Object.

    def rows():
        for i in range(COUNT):
            a, b, c, d = struct.unpack("<4Q", hashlib.sha256(prefix + b"k%d" % i).digest())
            key, checksum = (
                (10, 27, 9, space, 17, a, 25, b),
                (50, 18, 9, (high + c) % 2**64, 17, (low + d) % 2**64),
            )
            # Of epoch 0, since any other that etcd never issued would show a loss.
            stored = layout.pack(*key, 25, i + 1, 32, size, 40, 1, *checksum, 56, 0, 77, i + 1)
            row = b"\x08" + varint(i + 1) + field(2, stored) + payload_sum + field(4, varint(i * SIZE) + size)
            yield (replica := draw.getrandbits(62) + 1), row, short(row, len(row), replica)

    database = sqlite3.connect(path)
    database.executescript("PRAGMA journal_mode = OFF; PRAGMA cache_size = -500000")
    database.executemany("INSERT INTO replicas VALUES (?, ?, ?)", rows())
    database.commit()
    database.close()


pool = Pool(Path(tempfile.mkdtemp()), meta=METAS, nodes=1, replicas=1, ssd="1MiB")
pool.up()
folder, huge = pool[NODE].dir, pool.dir / "huge"
pool.kill(NODE, number=2)
for index in range(SSD // SEGMENT + 1):
    with open(folder / f"segment-{index:04}", "w") as segment:
        segment.truncate(min(SEGMENT, SSD - index * SEGMENT))
write_catalogue(folder / "catalogue.db")
files = {path.name: path.stat() for path in sorted(folder.glob("[cs][ae]*"))}
lines = [
    "%s inode=%d bytes=%d changed=%d.%09d\n" % (n, s.st_ino, s.st_size, *divmod(s.st_ctime_ns, 10**9))
    for n, s in files.items()
]
(folder / "clean").write_text("".join(lines))  # As after a graceful stop, so that nothing is scrubbed.

huge.mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "huge=always", "tmpfs", huge], check=True)
(huge / "arena").write_bytes(bytes(64 * MIB))
subprocess.run(
    ["cc", "-shared", "-fPIC", "-xc", "-o", pool.dir / "shim.so", "-"], input=SHIM.encode(), check=True
)
flags = [f"--name={NODE}", f"--listen={pool[NODE].listen}", f"--address={pool.address}", f"--dir={folder}"]
shim = {"LD_PRELOAD": str(pool.dir / "shim.so"), "ARENA": str(huge / "arena")}
node = start("node", *flags, "--memory=96GB", "--ssd=2TB", env=shim, stderr=(folder / "log").open("w"))
wait_until(lambda: f"replicas={COUNT}" in (folder / "log").read_text(), "the SSD to open", timeout=90)


def absences():
    return (pool["meta-a"].dir / "log").read_text().count("node is absent")


began, before, attached = time.monotonic(), absences(), False
while not attached and time.monotonic() < began + 75:
    time.sleep(1)
    status = pool.status()
    attached = any(n["up"] and not n["unattached_shards"] and n["replicas"] for n in status["nodes"])
ran, waited = max(
    [int(n) / 1e9 for n in f.read_text().split()[:2]]
    for f in Path(f"/proc/{node.pid}/task").glob("*/schedstat")
)
print(f"the node's busiest thread ran for {ran:.0f} s, and waited {waited:.0f} s for a core")
assert not attached or pool.client().get(f"k{COUNT - 1}") == bytes(SIZE)
verdict(
    not attached and status["objects"] < COUNT / 10,
    f"after {time.monotonic() - began:.0f} s the node is {'' if attached else 'not '}attached, has been called absent "
    f"{absences() - before} times, and {status['objects']} of its {COUNT} objects are listed",
)
