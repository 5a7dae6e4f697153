"""`status --may-restart` says yes while another node's SSD hangs, although `status` itself names that SSD.

For the 30 s until the drive is given up, the index counts its pieces as sound, and readers live on the
parity. The restart takes that away. A preloaded library stands in for the drive: it turns io_uring off, and
holds up every read and write of the segments.
Passes if the gate says no, or if everything can be read while the node is away. With the argument `control`,
the drive is well. With `idle`, nothing has touched the drive since it hung, so only the gate can find out.
"""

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

static void wait_for_drive(int fd) {
  char link[64], path[256] = "";
  sprintf(link, "/proc/self/fd/%d", fd);
  if (readlink(link, path, sizeof path - 1) < 0 || !strstr(path, "/segment-")) return;
  while (access(getenv("HUNG"), F_OK) == 0) usleep(10000);
}

ssize_t pread(int fd, void* to, size_t n, off_t at) { return wait_for_drive(fd), syscall(SYS_pread64, fd, to, n, at); }
ssize_t pwrite(int fd, const void* from, size_t n, off_t at) { return wait_for_drive(fd), syscall(SYS_pwrite64, fd, from, n, at); }
"""

pool = RackedPool(6, 0, "16MiB", ssd="128MiB")
subprocess.run(
    ["cc", "-shared", "-fPIC", "-xc", "-", "-o", f"{pool.dir}/drive.so"], input=DRIVE, text=True, check=True
)
pool.end(SIGTERM, "n0")
os.environ |= {"LD_PRELOAD": f"{pool.dir}/drive.so", "HUNG": f"{pool.dir}/hung"}
pool.start("n0")
del os.environ["LD_PRELOAD"]
time.sleep(1)
wait_until(pool.whole, "n0 to be back")
keys = pool.store(250, batch=2)

if "idle" in sys.argv:
    pool.wait_for_yes("n1")
if "control" not in sys.argv:
    Path(f"{pool.dir}/hung").touch()
if "idle" not in sys.argv:
    assert not pool.unreadable(keys[:32], batch=4), "one drive should cost nothing"
    time.sleep(6)
print("status says:", pool.status()["problems"])
if not pool.may_restart("n1"):
    verdict(False, "the gate said no")
pool.end(SIGTERM, "n1")
failed = len(pool.unreadable(keys[32:64]))
verdict(failed, f"the gate said yes, and with that node away {failed} of 32 objects cannot be read")
