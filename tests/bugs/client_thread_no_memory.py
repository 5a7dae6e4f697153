"""A client's own thread aborts the process when one of its small allocations fails.

The process starts a lookup, which a paused metadata server holds up. It then uses all the memory that its
limit on address space allows (`ulimit -v`), wakes that server, and only sleeps.
Passes if the process lives. With the argument `control`, it leaves the memory unused.
"""

import os
import subprocess
import sys

from lib import new_pool
from verdict import verdict

PROCESS = """
import ctypes, os, resource, signal, sys, time, kvtarn
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
malloc = ctypes.CDLL(None).malloc
malloc.restype = ctypes.c_void_p
client, meta = kvtarn.Client(sys.argv[1], timeout=30, threads=2), int(sys.argv[2])
sizes = [] if "control" in sys.argv else [1 << 20, 1 << 14, *range(1032, 0, -16)]
client.get("connected")
os.kill(meta, signal.SIGSTOP)
lookup = client.start_lookup([f"k{i}" for i in range(10_000)])
most = int(open("/proc/self/statm").read().split()[0]) * resource.getpagesize() + (32 << 20)
print("started", flush=True)
resource.setrlimit(resource.RLIMIT_AS, (most, most))
try:
    try:
        for size in sizes:
            while malloc(size):
                pass
    finally:
        os.kill(meta, signal.SIGCONT)
        time.sleep(10)
finally:
    os._exit(0)  # Also after a MemoryError of Python's own.
"""

pool = new_pool(nodes=2)
ended = subprocess.run(
    [sys.executable, "-c", PROCESS, pool.address, str(pool["meta-a"].pid), *sys.argv[1:]],
    env=os.environ | {"MALLOC_ARENA_MAX": "1"},  # Or each thread has a reserve of its own to use up first.
    capture_output=True,
    text=True,
)
said = " ".join(ended.stderr.split())
assert "started" in ended.stdout, said
verdict(ended.returncode != 0, f"the process ended with status {ended.returncode}, and said '{said}'")
