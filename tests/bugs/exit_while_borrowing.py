"""Python crashes at exit if a daemon thread is just then handing tensors to a call.

A tensor's `__dlpack__` is Python code, as PyTorch's is, so the thread can lose the GIL there. At exit Python
then ends it by unwinding its stack, and the module's destructors drop references with no GIL and no
interpreter. The control calls `__dlpack__` as often, and gives the client the arrays themselves. No pool is
needed, since only the start of a call matters.
Passes if every run exits with 0.
"""

import collections
import resource
import subprocess
import sys

from verdict import verdict

PROCESS = """
import sys, threading, time, kvtarn, numpy

class Tensor:
    def __init__(self, array):
        self.array = array
    def __dlpack__(self, **options):
        return self.array.__dlpack__(**options)

def restore():
    arrays = [list(chunk) for chunk in numpy.zeros((128, 128, 64), numpy.uint8)]  # 128 chunks, each in 128 parts.
    tensors = [[Tensor(part) for part in chunk] for chunk in arrays]
    keys = [str(n) for n in range(128)]
    while True:
        if sys.argv[1] == "control":
            [part.__dlpack__() for chunk in tensors for part in chunk]
        client.restore(keys, arrays if sys.argv[1] == "control" else tensors)

client = kvtarn.Client("127.0.0.1:1", timeout=0.005)
for _ in range(4):
    threading.Thread(target=restore, daemon=True).start()
time.sleep(0.5)
"""


def endings(case):
    runs = (subprocess.run([sys.executable, "-c", PROCESS, case], timeout=60) for _ in range(20))
    return dict(collections.Counter(run.returncode for run in runs))


resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
assert endings("control") == {0: 20}
ends = endings("tensors")
verdict(set(ends) != {0}, f"the runs by exit status: {ends}")
