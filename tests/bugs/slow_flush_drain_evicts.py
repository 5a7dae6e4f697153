"""A drain evicts saved objects from an idle pool that has room for them all, if the other SSDs are slow to
flush.

Each drive's first flush takes 4 s, the later ones take 0.4 s, and none fails. Nobody puts. While a drive
lags, its node drops pieces to make room for the drain's, and an object's second such piece takes the whole
object with it. The drain exits with 0.
Passes if the drain ends while the drives are still slow, and nothing is lost. With `control` the drives are
quick. With `kill` the node dies and is repaired.
With `puts`, one caller puts 30 objects, five a second, during the drain. They may wait or be refused. Add
`alone` for the same Puts with no drain.
"""

import os
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path
from signal import SIGKILL

import racked
from harness import MIB, start, wait_until
from verdict import verdict

DRIVE = r"""
#include <errno.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int io_uring_queue_init(unsigned entries, void* ring, unsigned flags) { return -ENOSYS; }

int fdatasync(int fd) {
  static _Atomic int slow_flushes;
  if (access(getenv("SLOW"), F_OK) == 0) usleep(slow_flushes++ == 0 ? 4000000 : 400000);
  return syscall(SYS_fdatasync, fd);
}
"""

folder = tempfile.mkdtemp()
slow, library = Path(f"{folder}/slow"), f"{folder}/drive.so"
subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=DRIVE, text=True, check=True)
os.environ |= {"LD_PRELOAD": library, "SLOW": str(slow)}
pool = racked.RackedPool(6, 0, "16MiB", ssd="256MiB")
del os.environ["LD_PRELOAD"]
keys = pool.store(300)
time.sleep(3)
keys = pool.listed(keys)
assert len(keys) > 150
time.sleep(3)  # For that lookup's leases to end.


def put_slowly(count):
    time.sleep(1)
    for i in range(count):
        if pool.client.put(f"new{i}", bytes(MIB)).value == "stored":
            keys.append(f"new{i}")
        time.sleep(0.2)


if "control" not in sys.argv:
    slow.touch()
writer = threading.Thread(target=put_slowly, args=[30 if "puts" in sys.argv else 0])
writer.start()
if "kill" in sys.argv:
    pool.end(SIGKILL, "n0")
    wait_until(lambda: pool.status()["under_replicated"], "the node to be given up", timeout=60)
elif "alone" not in sys.argv:
    drain = start("drain", "n0", "--timeout=200s", f"--address={racked.ADDRESS}")
    assert drain.wait() == 0
writer.join()
wait_until(lambda: not pool.status()["under_replicated"], "the repairs", timeout=200)
fullest = max(node["ssd_used_bytes"] / node["ssd_bytes"] for node in pool.status()["nodes"] if node["up"])
lost = len(keys) - len(pool.listed(keys))
verdict(lost, f"{lost} of {len(keys)} objects are gone, and the fullest SSD is {fullest:.0%} full")
