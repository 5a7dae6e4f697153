"""A drive that answers every write within a second is given up as silent, with all that it holds.

A node times a demotion from when it queued it, and queues up to 256 of them, or 256 MiB. Once the oldest has
waited 30 s behind the others, the drive "does not answer", however many have ended meanwhile.
Here two of three nodes' drives take 0.7 s for each write of payload, for 45 s. Nothing fails, and reads and
flushes are quick. Objects have the default two copies. With `large`, one node has 2 GiB of memory, chunks are
single copies of 4 MiB, and its drive writes 6 MB/s.
Passes if every saved object can be read once the drives are quick again. With `control` they are still slow,
but twice as fast.
"""

import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from harness import KIB, MIB, payload
from lib import new_pool
from verdict import verdict

DRIVE = r"""
#include <errno.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int io_uring_queue_init(unsigned entries, void* ring, unsigned flags) { return -ENOSYS; }

ssize_t pwrite(int fd, const void* from, size_t bytes, off_t at) {
  static pthread_mutex_t bus = PTHREAD_MUTEX_INITIALIZER;
  char link[64], path[512] = "";
  sprintf(link, "/proc/self/fd/%d", fd);
  if (access(getenv("SLOW"), F_OK) == 0 && readlink(link, path, sizeof path - 1) > 0 &&
      strstr(path, "segment-") && !strstr(path, getenv("SOUND"))) {
    usleep(MICROS);
    pthread_mutex_lock(&bus);
    usleep(bytes / MB_PER_S);
    pthread_mutex_unlock(&bus);
  }
  return syscall(SYS_pwrite64, fd, from, bytes, at);
}

ssize_t pwrite64(int fd, const void* from, size_t bytes, off_t at) { return pwrite(fd, from, bytes, at); }
"""

LARGE, SPEED = "large" in sys.argv, 2 if "control" in sys.argv else 1
NODES, MEMORY, SIZE, COUNT = (1, "2GiB", 4 * MIB, 600) if LARGE else (3, "128MiB", 64 * KIB, 4000)
MICROS, MB_PER_S = (0, 6 * SPEED) if LARGE else (700_000 // SPEED, 10_000)

folder = Path(tempfile.mkdtemp())
slow, library = folder / "slow", str(folder / "drive.so")
flags = ["-shared", "-fPIC", f"-DMICROS={MICROS}", f"-DMB_PER_S={MB_PER_S}"]
subprocess.run(["cc", *flags, "-xc", "-", "-o", library], input=DRIVE, text=True, check=True)
os.environ |= {"LD_PRELOAD": library, "SLOW": str(slow), "SOUND": "/store-c/"}
pool = new_pool(nodes=NODES, memory=MEMORY, ssd="2GiB", node_flag=["--ssd-writes-per-day=0"])
del os.environ["LD_PRELOAD"]
client = pool.client()
saved: list[str] = []


def put(prefix: str, count: int, timeout: float) -> None:
    for key in (f"{prefix}{i}" for i in range(count)):
        if client.put(key, payload(key, SIZE), timeout=timeout).value != "stored":
            return
        saved.append(key)


put("old", COUNT, 30)
time.sleep(3)
assert len(saved) == pool.status()["objects"] == COUNT
slow.touch()
put("new", COUNT // 8, 1)
time.sleep(45)
slow.unlink()
time.sleep(5)
results = {key: client.get(key) == payload(key, SIZE) for key in saved}
lost = [key for key in saved if not results[key]]
if lost:
    print(pool.run("explain", lost[0], code=None).stdout, "A second Put:", client.put(lost[0], b"other"))
status = pool.status()
print(*status["problems"], sep="\n")
verdict(
    lost,
    f"{len(lost)} of {len(saved)} objects miss, with {status['meta'][0]['counters']['evictions']} evictions; "
    f"{pool.total('ssd_failed')} drives were given up",
)
