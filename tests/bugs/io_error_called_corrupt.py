"""A restore says "corrupt" of an object whose drive gives I/O errors, although nothing has failed its checksum.

The object has one copy, on a drive that fails reads for a moment. Passes if no restore says "corrupt". With `control`, the drive is well.
"""

import collections
import os
import subprocess
import sys
import tempfile
from pathlib import Path

from harness import MIB, save
from lib import new_pool
from verdict import verdict

DRIVE = r"""
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int io_uring_queue_init(unsigned entries, void* ring, unsigned flags) { return -ENOSYS; }

static int fails(int fd) {
  char link[64], path[256] = "";
  sprintf(link, "/proc/self/fd/%d", fd);
  if (readlink(link, path, sizeof path - 1) < 0 || !strstr(path, "/segment-")) return 0;
  return access(getenv("BAD"), F_OK) == 0 && (errno = EIO);
}

ssize_t pread(int fd, void* to, size_t n, off_t at) { return fails(fd) ? -1 : syscall(SYS_pread64, fd, to, n, at); }
ssize_t pwrite(int fd, const void* from, size_t n, off_t at) { return fails(fd) ? -1 : syscall(SYS_pwrite64, fd, from, n, at); }
"""

folder = tempfile.mkdtemp()
subprocess.run(
    ["cc", "-shared", "-fPIC", "-xc", "-", "-o", f"{folder}/drive.so"], input=DRIVE, text=True, check=True
)
os.environ |= {"LD_PRELOAD": f"{folder}/drive.so", "BAD": f"{folder}/bad"}
pool = new_pool(nodes=1, replicas=1, memory="16MiB", ssd="256MiB")
client = pool.client()
keys = list(save(client, "k", 40, MIB))[:3]
if "control" not in sys.argv:
    Path(f"{folder}/bad").touch()
ends = collections.Counter(client.restore([key], [bytearray(MIB)]).stopped_by for key in keys)
verdict(ends["corrupt"], f"the restores ended as {dict(ends)}")
