"""`get` of an object for which the process has no memory aborts the process, instead of raising MemoryError.

The limit is on address space (`ulimit -v`); strict overcommit does the same. A control gets a small object
under that limit.
Passes if the process lives, whatever `get` returns or raises.
"""

import subprocess
import sys

from harness import MIB, save
from lib import new_pool
from verdict import verdict

PROCESS = """
import resource, sys, kvtarn
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
client = kvtarn.Client(sys.argv[1], timeout=30)
assert client.get("small-0")
most = int(open("/proc/self/statm").read().split()[0]) * resource.getpagesize() + (100 << 20)
resource.setrlimit(resource.RLIMIT_AS, (most, most))
try:
    print("got", len(client.get(sys.argv[2]) or b""))
except Exception as error:
    print("raised", repr(error))
"""

pool = new_pool(nodes=2, memory="512MiB")
save(pool.client(), "small", 1, MIB)
save(pool.client(), "large", 1, 200 * MIB)


def get(key):
    ended = subprocess.run(
        [sys.executable, "-c", PROCESS, pool.address, key], capture_output=True, text=True, timeout=60
    )
    print(f"{key}: exit {ended.returncode}:", " ".join((ended.stdout + ended.stderr).split()))
    return ended.returncode


assert get("small-0") == 0
code = get("large-0")
verdict(code != 0, f"with 100 MiB to spare, a get of 200 MiB ended its process with status {code}")
