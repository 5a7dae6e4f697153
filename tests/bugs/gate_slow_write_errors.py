"""The gate lets a node restart whose drive is being emptied, if each of its writes takes a while to fail.

A preloaded library stands in for the drive, whose writes give EIO after 3 s, as on a disk that retries. It
has single copies, and no other node has room for them. Passes if the gate says no, or the restart loses
nothing. With `control`, the writes fail at once. With `early`, they take 5 s, and the gate is asked
before any has failed. It must then say no.
"""

import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from harness import MIB, missing, save, wait_until
from lib import new_pool
from verdict import verdict

DRIVE = r"""
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int io_uring_queue_init(unsigned entries, void* ring, unsigned flags) { return -ENOSYS; }

static int fails(int fd) {
  char link[64], path[256] = "";
  sprintf(link, "/proc/self/fd/%d", fd);
  if (access(BAD, F_OK) || readlink(link, path, sizeof path - 1) < 0 || !strstr(path, "/drive/")) return 0;
  sleep(DELAY);
  return errno = EIO;
}

ssize_t pwrite(int fd, const void* from, size_t n, off_t at) {
  return fails(fd) ? -1 : syscall(SYS_pwrite64, fd, from, n, at);
}
ssize_t write(int fd, const void* from, size_t n) { return fails(fd) ? -1 : syscall(SYS_write, fd, from, n); }
int fdatasync(int fd) { return fails(fd) ? -1 : syscall(SYS_fdatasync, fd); }
int fsync(int fd) { return fails(fd) ? -1 : syscall(SYS_fsync, fd); }
"""
DELAY = 0 if "control" in sys.argv else int(os.environ.get("D", 5 if "early" in sys.argv else 3))
folder = Path(tempfile.mkdtemp())
(folder / "drive").mkdir()
flags = f'-DBAD="{folder}/bad"', f"-DDELAY={DELAY}", f"-o{folder}/drive.so"
subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", *flags], input=DRIVE, text=True, check=True)

pool = new_pool(nodes=0, replicas=1, memory="16MiB")


def start_node() -> subprocess.Popen[str]:
    env = {"LD_PRELOAD": f"{folder}/drive.so"}
    return pool.add_node("n", "--ssd=256MiB", listen="127.0.0.1:7100", folder=folder / "drive", env=env)


node = start_node()
client = pool.client()
doomed, objects = save(client, "doomed", 1, MIB), save(client, "k", 40, MIB)
pool.run("status", "--may-restart=n", "--wait=60s")
(folder / "bad").touch()
assert all(client.remove(key) for key in doomed)  # Its erasure fails again and again.
if "early" not in sys.argv:
    log = pool.dir / "n/log"
    wait_until(lambda: "SSD takes no writes" in log.read_text(), "the eighth error", 200)
    time.sleep(2)
print(pool.status()["problems"])
assert not missing(client, objects)

gate = pool.run("status", "--may-restart=n", "--wait=10s", code=None)
if gate.returncode:
    verdict(False, f"the gate says: {gate.stdout.strip()}")
node.terminate()
node.wait()
start_node()
time.sleep(20)
print(pool.status()["problems"])
lost = missing(client, objects)
verdict(
    lost or "early" in sys.argv,
    f"the gate says: {gate.stdout.strip()}; the restart lost {len(lost)} of 40 objects",
)
