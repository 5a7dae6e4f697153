"""A call outlives its deadline while another thread takes all memory, the client's reserve too.

A paused metadata server holds up a lookup that has 1 s. Passes if that has ended after 6 s.
With `control`, the memory is left unused.
"""

import os
import subprocess
import sys

from lib import new_pool
from verdict import verdict

HOG = """
#include <stdlib.h>
#include <sys/resource.h>
#include <time.h>

void hog(long most_bytes) {
  setrlimit(RLIMIT_AS, &(struct rlimit){most_bytes, RLIM_INFINITY});
  for (time_t end = time(0) + 7; time(0) < end;)
    for (size_t size = 1 << 24; size > 0; size /= 2)
      while (malloc(size)) {}
  setrlimit(RLIMIT_AS, &(struct rlimit){RLIM_INFINITY, RLIM_INFINITY});
}
"""
PROCESS = """
import ctypes, os, resource, signal, sys, time, kvtarn
client, meta, hog = kvtarn.Client(sys.argv[1], threads=2), int(sys.argv[2]), ctypes.CDLL(sys.argv[3]).hog
client.get("connected")
os.kill(meta, signal.SIGSTOP)
lookup = client.start_lookup([f"k{i}" for i in range(10_000)], timeout=1)
most = int(open("/proc/self/statm").read().split()[0]) * resource.getpagesize() - (64 << 20)
time.sleep(6) if "control" in sys.argv else hog(ctypes.c_long(most))
print(lookup.done(), flush=True)
os._exit(0)
"""

pool = new_pool(nodes=2)
hog = pool.dir / "hog.so"
subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", hog], input=HOG, text=True, check=True)
done = subprocess.check_output(
    [sys.executable, "-c", PROCESS, pool.address, str(pool["meta-a"].pid), hog, *sys.argv[1:]],
    env=os.environ | {"MALLOC_ARENA_MAX": "1"},  # Or each thread has a reserve of its own to use up first.
    text=True,
).strip()
verdict(done != "True", f"5 s after its deadline, done() is {done}")
