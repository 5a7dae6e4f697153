"""A few hundred ordinary readers of different objects on one node's SSD block each other, and their Gets
return nothing.

A read takes its first staging buffers, and then waits for a turn on the link with them in its hands. Once the
waiters hold all 96, the reads that do have a turn cannot get their next buffer. Disk and link stand idle for
2 s, and then the reads fail. The disk here is a tmpfs, and the link could carry everything in a fifth of the
timeout.

Passes if every Get returns its object; a mere timeout is no verdict.
With `memory` they read from memory, which is the control. With `slow` the disk reads 100 MB/s, so the line for
its buffers is seconds long, and a reader must not take that for a dead node.
"""

import os
import subprocess
import sys
import tempfile
import time

from harness import MIB, payload
from lib import new_pool
from verdict import verdict

# Without io_uring a node reads with eight threads.
SLOW_DRIVE = r"""
#include <errno.h>
#include <sys/syscall.h>
#include <unistd.h>

int io_uring_queue_init(unsigned entries, void* ring, unsigned flags) { return -ENOSYS; }
ssize_t pread(int fd, void* to, size_t n, off_t at) { return usleep(n * 8 / 100), syscall(SYS_pread64, fd, to, n, at); }
"""

if "slow" in sys.argv:
    library = f"{tempfile.mkdtemp()}/drive.so"
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=SLOW_DRIVE, text=True, check=True
    )
    os.environ["LD_PRELOAD"] = library

TIMEOUT_S, WAIT_S = (120, 100) if "slow" in sys.argv else (30, 20)
READERS, memory = 400, "2GiB" if "memory" in sys.argv else "64MiB"
pool = new_pool(nodes=1, replicas=1, memory=memory, ssd="2GiB", node_flag=["--max-rate=300MB"])
writer, data, keys = pool.client(), payload("chunk", 4 * MIB), [f"k{i}" for i in range(READERS + 20)]
assert all(writer.put(key, data).value == "stored" for key in keys)
readers = [pool.client(timeout=TIMEOUT_S, threads=1) for _ in range(READERS)]
assert not any(reader.get("absent") for reader in readers)  # Now they are connected.

began = time.monotonic()
calls = [reader.start_get(key) for reader, key in zip(readers, keys, strict=False)]
while time.monotonic() < began + WAIT_S and not all(call.done() for call in calls):
    time.sleep(0.1)
took = time.monotonic() - began
ended = [call.result() == data for call in calls if call.done()]
failed = ended.count(False)
assert failed or len(ended) == READERS, "this machine is too busy to tell"
verdict(
    failed,
    f"{failed} of {READERS} Gets gave up and returned nothing, within {took:.1f} s of a timeout of {TIMEOUT_S} s",
)
