"""`status --may-restart` says yes beside a node whose SSD has been given up, and restores then fail.

Such a node lets pieces leave its memory alone, to be repaired elsewhere. It does so even while the node that
was allowed to restart holds another piece. In a pool of three nodes, Puts have to go to it meanwhile.
Passes if the gate says no, or if everything can be read while the node restarts. With `control`, the drive is
well. With `stay`, the drive fails and no node is stopped.
"""

import collections
import os
import subprocess
import sys
import time
from pathlib import Path
from signal import SIGTERM

from harness import wait_until
from racked import RackedPool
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

pool = RackedPool(3, 0, "16MiB", ssd="512MiB")
subprocess.run(
    ["cc", "-shared", "-fPIC", "-xc", "-", "-o", f"{pool.dir}/drive.so"], input=DRIVE, text=True, check=True
)
pool.end(SIGTERM, "n0")
os.environ |= {"LD_PRELOAD": f"{pool.dir}/drive.so", "BAD": f"{pool.dir}/bad"}
pool.start("n0")
del os.environ["LD_PRELOAD"]
time.sleep(1)
wait_until(pool.whole, "n0 to be back")
keys = pool.store(90, batch=2)
if "control" not in sys.argv:
    Path(f"{pool.dir}/bad").touch()
pool.unreadable(keys)
keys += pool.store(40, "b", batch=2)
time.sleep(12)
wait_until(pool.whole, "the repair")
assert not pool.unreadable(keys), "one drive should cost nothing"
time.sleep(3)
print("status says:", pool.status()["problems"])
if not pool.may_restart("n1"):
    verdict(False, "the gate said no")
if "stay" not in sys.argv:
    pool.end(SIGTERM, "n1")
for i in range(40):
    pool.client.put(f"more{i}", bytes(1 << 20))
    time.sleep(0.1)
failed = pool.unreadable(keys)
print(collections.Counter(pool.cli("explain", key, code=None).stdout[:14] for key in failed))
if "stay" not in sys.argv:
    pool.start("n1")
time.sleep(8)
lost = len(pool.unreadable(keys))
verdict(
    failed, f"the gate said yes; {len(failed)} of {len(keys)} objects could not be read, and {lost} are lost"
)
