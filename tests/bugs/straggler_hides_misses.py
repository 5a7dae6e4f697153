"""After a rebuild, one node that keeps dying while it opens its SSD has every absent key called "unavailable" for ten
minutes. An engine's adapter takes three of those in a row for a dead pool, and stops asking for what is there.

The node is empty, and is heard but never gives an inventory, so it stays a straggler (Rebuild::End). Its drive is slow
here by strace, and it is killed after two seconds. The only metadata server restarts once.
Passes if, 45 s later, a key that was never put is a miss. With `control`, the metadata server is left alone.
"""

import collections
import os
import signal
import subprocess
import sys
import tempfile
import threading
import time

from harness import KIB, free_address, missing, save
from harness.program import BINARY
from lib import new_pool
from verdict import verdict

pool = new_pool(nodes=6)
client = pool.client(timeout=2)
objects = save(client, "old", 50, 16 * KIB)
flags = ["--name=flaky", f"--listen={free_address()}", f"--address={pool.address}", "--memory=16MiB"]
flags += ["--ssd=64MiB", f"--dir={tempfile.mkdtemp()}"]
slow = ["strace", "-f", "--seccomp-bpf", "-o/dev/null", "-etrace=fsync", "-einject=fsync:delay_enter=3s"]


def supervise():
    while True:
        node = subprocess.Popen(
            [*slow, BINARY, "node", *flags], stderr=subprocess.DEVNULL, start_new_session=True
        )
        time.sleep(2)
        os.killpg(node.pid, signal.SIGKILL)
        node.wait()
        time.sleep(1)


threading.Thread(target=supervise, daemon=True).start()
time.sleep(4)
assert "flaky" in [node["name"] for node in pool.status()["nodes"]]
if "control" not in sys.argv:
    meta = pool.names("meta")[0]
    pool.kill(meta)
    pool.start("restart", meta)
time.sleep(45)
assert not missing(client, objects | save(client, "new", 50, KIB))
ends = collections.Counter(str(client.start_lookup([f"never{i}"]).result().stopped_by) for i in range(200))
print(pool.status()["problems"])
verdict(
    ends["unavailable"], f"45 s after the restart, lookups of keys that were never put end with {dict(ends)}"
)
