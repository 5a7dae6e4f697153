"""One unreadable sector in a drive's FREE space makes the restart gate say no to every other node, for good.

The probe always borrows the same free sector, and reads it before it writes. The write, which would have the drive remap the
sector, is never tried, and the error never counts toward giving the drive up. Restarting that node changes nothing.
A preloaded library stands in for the drive: the sector after the last replica gives EIO until it is written.
Passes if the gate says yes within 20 s. With `control`, the drive is well. With `readonly2`, two nodes' drives take no writes
instead, and it passes if any node at all may restart.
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

static int hits(int fd, size_t n, off_t at) {
  char link[64], path[256] = "", sector[32] = "";
  sprintf(link, "/proc/self/fd/%d", fd);
  if (readlink(link, path, sizeof path - 1) < 0 || !strstr(path, "/segment-")) return 0;
  if (readlink(getenv("BAD"), sector, sizeof sector - 1) < 0) return 0;
  if (!strcmp(sector, "readonly")) return 2;
  return at <= atol(sector) && atol(sector) < at + n;
}

ssize_t pread(int fd, void* to, size_t n, off_t at) {
  return hits(fd, n, at) == 1 && (errno = EIO) ? -1 : syscall(SYS_pread64, fd, to, n, at);
}
ssize_t pwrite(int fd, const void* from, size_t n, off_t at) {
  const int hit = hits(fd, n, at);
  if (hit == 2) return errno = EROFS, -1;
  if (hit) unlink(getenv("BAD"));
  return syscall(SYS_pwrite64, fd, from, n, at);
}
"""
two = "readonly2" in sys.argv
pool = RackedPool(4, 0, "16MiB", ssd="128MiB")
subprocess.run(
    ["cc", "-shared", "-fPIC", "-xc", "-", "-o", f"{pool.dir}/drive.so"], input=DRIVE, text=True, check=True
)


def restart(name):
    pool.end(SIGTERM, name)
    os.environ.update({"LD_PRELOAD": f"{pool.dir}/drive.so", "BAD": f"{pool.dir}/bad"})
    pool.start(name)
    del os.environ["LD_PRELOAD"]
    time.sleep(1)
    wait_until(pool.whole, f"{name} to be back")


def allowed(names, seconds):
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        for name in names:
            answer = pool.cli("status", "--may-restart", name, code=None)
            if answer.returncode == 0:
                return True
            said = (answer.stdout + answer.stderr).strip()
            if len(names) > 1:
                print(name, said)
    print(said)
    return False


for name in ["n0", "n1"] if two else ["n0"]:
    restart(name)
keys = pool.store(80, batch=2)
time.sleep(3)
used = next(node["ssd_used_bytes"] for node in pool.status()["nodes"] if node["name"] == "n0")
if "control" not in sys.argv:
    Path(f"{pool.dir}/bad").symlink_to("readonly" if two else str(used))
yes = allowed(list(pool.port) if two else ["n1"], 20)
print("status says:", pool.status()["problems"], "unreadable:", len(pool.unreadable(keys[-5:])))
if not yes and not two:
    restart("n0")
    yes = allowed(["n1"], 15)
verdict(not yes, "the gate said yes" if yes else "the gate said no throughout")
