"""A NumPy array of Python objects is taken for plain memory: a restore overwrites its pointers, and the
process crashes.

A publish likewise stores the pointers. Passes if the call raises TypeError or ValueError.
"""

import subprocess
import sys

from lib import new_pool
from verdict import verdict

PROCESS = """
import resource, sys, kvtarn, numpy
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
client, buffers = kvtarn.Client(sys.argv[1]), numpy.empty((1, 8), object)
assert client.put("key", b"x" * 64).cached
try:
    client.restore(["key"], buffers)
except (TypeError, ValueError):
    sys.exit(0)
print(buffers)
sys.exit(1)
"""

code = subprocess.run([sys.executable, "-c", PROCESS, new_pool(nodes=2).address], timeout=60).returncode
verdict(code != 0, f"the process ended with status {code}")
