"""A Clear that is confirmed after etcd's recovery is undone, if the metadata servers' clocks had been fast.

An earlier Clear took the record's version to that clock, and etcd has lost it. The recovery goes by the right
time, and so lands below it. Every node is paused, so none can say so. When they return, the pool asks for a
second recovery. Passes if that mends it, and nothing that was cleared can be read.
With `control` the clocks are right.
"""

import subprocess
import sys
import tempfile
import time
from signal import SIGCONT, SIGSTOP

from backed_up import BackedUpPool, kill
from harness import KIB, missing, save
from verdict import verdict

FAST_CLOCK = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec* time) {
  const int result = syscall(SYS_clock_gettime, clock, time);
  if (clock == CLOCK_REALTIME) time->tv_sec += 3600;
  return result;
}
"""
library = f"{tempfile.mkdtemp()}/fast.so"
subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=FAST_CLOCK, text=True, check=True)
pool = BackedUpPool(env={} if "control" in sys.argv else {"LD_PRELOAD": library})
client = pool.client()
assert client.clear()
objects = save(client, "k", 100, 16 * KIB)
pool.signal_nodes(SIGSTOP)
kill(*pool.metas.values())
pool.put_back_old_disk()
pool.recover()
time.sleep(22)
if not client.clear():
    verdict(False, "the Clear was not confirmed")
pool.signal_nodes(SIGCONT)
time.sleep(10)
pool.recover()
deadline = time.monotonic() + 60
while (problems := pool.problems()) and time.monotonic() < deadline:
    time.sleep(0.5)
if problems:
    verdict(True, f"a second recovery did not mend the pool: {problems}")
back = len(objects) - len(missing(client, objects))
verdict(back, f"{back} of {len(objects)} objects can be read after a confirmed Clear")
