"""A question to the restart gate during a passing disk error costs the drives, and the objects on them.

The probe's flush goes through Committer::Flush, where one error sets `broken_` for good. Every later erasure and demotion then
fails, and the drive is given up, although the error has long passed and every replica can be read.
A preloaded library fails fdatasync on two nodes for a few seconds, in an idle pool. Afterwards some other keys are removed.
Passes if everything else can be read. With `control`, the same error comes and goes, but nobody asks the gate. With `puts`, Puts follow instead.
"""

import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from signal import SIGTERM

from harness import wait_until
from racked import RackedPool
from verdict import verdict

DRIVE = r"""
#include <errno.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int fd) { return access(getenv("BAD"), F_OK) == 0 && (errno = EIO) ? -1 : syscall(SYS_fdatasync, fd); }
"""
pool = RackedPool(3, 0, "16MiB", ssd="256MiB")
subprocess.run(
    ["cc", "-shared", "-fPIC", "-xc", "-", "-o", f"{pool.dir}/drive.so"], input=DRIVE, text=True, check=True
)
for name in ("n0", "n1"):
    pool.end(SIGTERM, name)
    os.environ |= {"LD_PRELOAD": f"{pool.dir}/drive.so", "BAD": f"{pool.dir}/bad"}
    pool.start(name)
    del os.environ["LD_PRELOAD"]
    time.sleep(1)
    wait_until(pool.whole, f"{name} to be back")
keys = pool.store(120, batch=2)
time.sleep(5)
bad = Path(f"{pool.dir}/bad")
bad.touch()
time.sleep(3) if "control" in sys.argv else print("the gate allows n2:", pool.may_restart("n2"))
bad.unlink()
time.sleep(3)
print("after the error:", pool.status()["problems"])
if "puts" in sys.argv:
    for i in range(150):
        pool.client.put(f"more{i}", bytes(1 << 18))
        time.sleep(0.1)
else:
    removed, keys = keys[:6], keys[6:]
    with ThreadPoolExecutor(6) as threads:
        print("removed:", list(threads.map(pool.client.remove, removed)))
time.sleep(20)
print("drives given up:", [node["name"] for node in pool.status()["nodes"] if node["ssd_failed"]])
print("status says:", pool.status()["problems"])
lost = pool.unreadable(keys)
verdict(lost, f"{len(lost)} of {len(keys)} objects are lost")
