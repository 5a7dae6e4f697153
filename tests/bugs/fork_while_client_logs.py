"""A child that is forked while its parent's client writes a log line hangs for ever in its own first call.

A client now connects as it is made. If it is turned away, it logs that a few milliseconds later, which is when
programs fork. The child inherits the log's mutex closed, and its client's thread stops at its first line.
Passes if every child raises Rejected. With `control`, the forks come 0.2 s after the client was made.
"""

import subprocess
import sys

from lib import TOKEN, new_pool
from verdict import verdict

PROCESS = """
import collections, os, signal, subprocess, sys, time, kvtarn

def forked(work):
    if (pid := os.fork()) == 0:
        os._exit(work())
    return pid

def status(pid):
    return abs(os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]))

def child(client):
    if "stacks" in sys.argv:
        me = str(os.getpid())
        signal.signal(signal.SIGALRM, lambda *_: (os.system(f"gdb -p {me} -batch -ex 'thread apply all bt 9' 2>&1 | cut -c1-170"), os._exit(14)))
    signal.alarm(10)
    try:
        client.get("key")
    except kvtarn.Rejected:
        pass
    return 0

def parent():
    client = kvtarn.Client(sys.argv[1], token="an-outdated-token-of-this-pool", threads=1, timeout=2)
    if "control" in sys.argv:
        time.sleep(0.2)
    return max(map(status, [forked(lambda: child(client)) for _ in range(6)]))

ends, end = collections.Counter(), time.monotonic() + 25
while time.monotonic() < end and set(ends) <= {0}:
    ends[status(forked(parent))] += 1
print(dict(ends))
sys.exit(set(ends) != {0})
"""

pool = new_pool(nodes=2, token=TOKEN)
pool.wait_healthy()
ended = subprocess.run(
    [sys.executable, "-c", PROCESS, pool.address, *sys.argv[1:]], capture_output=True, text=True
)
verdict(
    ended.returncode != 0, f"processes by their children's worst status (14: hung): {ended.stdout.strip()}"
)
