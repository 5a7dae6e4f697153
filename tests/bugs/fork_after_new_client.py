"""A child that is forked just after its parent has made a client cannot use it, or crashes.

The client is then looking up a host's name and reading its files, on threads of its own. Each of many
processes makes its first client and at once forks four times.
Passes if every child reads an object.
"""

import subprocess
import sys

from lib import TOKEN, new_pool
from verdict import verdict

PROCESS = """
import collections, os, random, signal, sys, time, kvtarn

def forked(work):
    if (pid := os.fork()) == 0:
        signal.alarm(100)
        os._exit(work())
    return pid

def status(pid):
    return abs(os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]))

def parent():
    client = kvtarn.Client(sys.argv[1], token_file=sys.argv[2], tls_dir=sys.argv[3], threads=2, timeout=30)
    children = []
    for _ in range(4):
        time.sleep(random.random() ** 2 / 1000)
        children.append(forked(lambda: client.get("key") != b"value"))
    return max(map(status, children))

ends, end = collections.Counter(), time.monotonic() + 15
while time.monotonic() < end:
    ends[status(forked(parent))] += 1
print(dict(ends))
sys.exit(set(ends) != {0})
"""

pool = new_pool(nodes=2, token=TOKEN, tls=True)
pool.wait_healthy()
assert pool.client().put("key", b"value").value == "stored"
(token_file := pool.dir / "client-token").write_text(TOKEN)
address = pool.address.replace("127.0.0.1", "localhost")
ended = subprocess.run(
    [sys.executable, "-c", PROCESS, address, token_file, pool.dir / "tls"], stdout=subprocess.PIPE, text=True
)
verdict(ended.returncode != 0, f"the processes by their children's worst exit status: {ended.stdout.strip()}")
