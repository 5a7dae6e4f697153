"""`status --may-restart` says yes while another node's SSD hangs, if that SSD holds nothing yet.

The gate has each drive read its coldest replica, and so does nothing to an empty one, as of a node that is new
or has a new disk. Once Puts fill that node's memory, its pieces leave without being kept, while the node that
was allowed to go is away. A preloaded library stands in for the drive.
Passes if the gate says no, or if everything can be read while the node is away. With `control`, the drive is
well. With `used`, it holds replicas when it hangs. With `readonly`, it holds some, and only its writes fail.
"""

import os
import subprocess
import sys
import time
from pathlib import Path
from signal import SIGKILL, SIGTERM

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

static int fails(int fd, int writes) {
  char link[64], path[256] = "";
  sprintf(link, "/proc/self/fd/%d", fd);
  if (readlink(link, path, sizeof path - 1) < 0 || !strstr(path, "/segment-")) return 0;
  if (getenv("READONLY")) return writes && access(getenv("BAD"), F_OK) == 0 && (errno = EROFS);
  while (access(getenv("BAD"), F_OK) == 0) usleep(10000);
  return 0;
}

ssize_t pread(int fd, void* to, size_t n, off_t at) { return fails(fd, 0) ? -1 : syscall(SYS_pread64, fd, to, n, at); }
ssize_t pwrite(int fd, const void* from, size_t n, off_t at) { return fails(fd, 1) ? -1 : syscall(SYS_pwrite64, fd, from, n, at); }
"""

pool = RackedPool(7, 0, "16MiB", ssd="128MiB")
subprocess.run(
    ["cc", "-shared", "-fPIC", "-xc", "-", "-o", f"{pool.dir}/drive.so"], input=DRIVE, text=True, check=True
)
pool.end(SIGTERM, "n0")
os.environ |= {"LD_PRELOAD": f"{pool.dir}/drive.so", "BAD": f"{pool.dir}/bad"}
os.environ |= {"READONLY": "1"} if "readonly" in sys.argv else {}
pool.start("n0")
del os.environ["LD_PRELOAD"]
time.sleep(1)
wait_until(pool.whole, "n0 to be back")
keys = pool.store(150 if {"used", "readonly"} & set(sys.argv) else 50, batch=2)
pool.wait_for_yes("n1")
time.sleep(2)

if "control" not in sys.argv:
    Path(f"{pool.dir}/bad").touch()
time.sleep(5)
print("on n0's SSD:", next(node["ssd_used_bytes"] for node in pool.status()["nodes"] if node["name"] == "n0"))
if not pool.may_restart("n1"):
    verdict(False, "the gate said no")
pool.end(SIGKILL, "n1")
client, end, count = pool.client, time.monotonic() + 9, 0
while time.monotonic() < end and count < 150:
    client.put(f"more{(count := count + 1)}", bytes(1 << 20))
    time.sleep(0.04)
failed = len(pool.unreadable(keys))
pool.start("n1")
time.sleep(5)
lost = len(pool.unreadable(keys))
verdict(failed, f"the gate said yes; {failed} of {len(keys)} objects could not be read, and {lost} are lost")
