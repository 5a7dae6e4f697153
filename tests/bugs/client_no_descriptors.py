"""A process that has no file descriptor to spare when its client first moves bytes is aborted.

The client has looked keys up, so it is connected. Then the process reaches its limit of open files for a
moment, as a busy server does, and restores. As a control, another process does the same after an earlier
restore.
Passes if the process lives, whatever the restore says or raises, and restores rightly once it has descriptors
again.
"""

import subprocess
import sys

from harness import MIB, save
from lib import new_pool
from verdict import verdict

ENGINE = """
import contextlib, os, resource, sys, time, kvtarn
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024))
client, buffer = kvtarn.Client(sys.argv[1]), bytearray(1 << 20)
assert client.lookup(["v-0"]) == 1
if sys.argv[2] == "control":
    assert client.restore(["v-0"], [buffer]).count == 1
files = []
with contextlib.suppress(OSError):
    while len(files) < 1024:
        files.append(os.open("/dev/null", os.O_RDONLY))
with contextlib.suppress(Exception):
    print(client.restore(["v-0"], [buffer]))
for file in files:
    os.close(file)
time.sleep(2)
assert client.restore(["v-0"], [buffer]).count == 1
"""

pool = new_pool(nodes=2)
save(pool.client(), "v", 1, MIB)


def engine(case):
    ended = subprocess.run(
        [sys.executable, "-c", ENGINE, pool.address, case], capture_output=True, text=True, timeout=40
    )
    print(f"{case}: exit {ended.returncode}:", " ".join((ended.stdout + ended.stderr).split()))
    return ended.returncode


assert engine("control") == 0
code = engine("first transfer")
verdict(code != 0, f"the process that was out of descriptors at its first transfer ended with status {code}")
