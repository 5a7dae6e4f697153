"""While a client's `ca.crt` or `token_file` cannot be opened promptly, a fork hangs the parent or the child.

LoadTls holds an OpenSslUse while it reads the file, and fork() waits for every one, with the GIL: so the
whole parent stands still. With `child`, it is the token file that hangs: a forked child makes its client anew
inside its first call, and that first reading has no deadline. A file lease stands in for a network file
system. With `control` no file hangs. Passes if the fork, and the child's get with a timeout of 1 s, each take
under 3 s.
"""

import contextlib
import fcntl
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from harness import MIB, save
from lib import TOKEN, new_pool
from verdict import verdict

HANG_S, CHILD = 12, "child" in sys.argv
ENGINE = """
import os, sys, time, kvtarn
client = kvtarn.Client(sys.argv[1], timeout=1, token_file=sys.argv[2] + "/token", tls_dir=sys.argv[2])
client.lookup(["v-0"])
print(flush=True), input()
client.get("v-0")  # Its first connections to the nodes.
began = time.monotonic()
if os.fork() == 0:
    began = time.monotonic()
    if sys.argv[3] == "True":
        client.get("v-0")
        print(time.monotonic() - began, flush=True)
    os._exit(0)
if sys.argv[3] != "True":
    print(time.monotonic() - began, flush=True)
os.wait()
"""

pool = new_pool(nodes=2, token=TOKEN, tls=True)
save(pool.client(), "v", 1, MIB)
folder = Path(tempfile.mkdtemp())
shutil.copy(pool.dir / "tls/ca.crt", folder), shutil.copy(pool.dir / "token", folder)
pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
engine = subprocess.Popen([sys.executable, "-c", ENGINE, pool.address, folder, str(CHILD)], **pipes)
engine.stdout.readline()

signal.signal(signal.SIGIO, signal.SIG_IGN)
with open(folder / ("token" if CHILD else "ca.crt"), "r+") as file:
    while "control" not in sys.argv and fcntl.fcntl(file, fcntl.F_GETLEASE) == fcntl.F_UNLCK:
        with contextlib.suppress(BlockingIOError):
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
    os.utime(file.fileno())  # As when it is renewed.
    print(file=engine.stdin, flush=True)
    time.sleep(HANG_S)
took = float(engine.stdout.readline())
verdict(took > 3, f"""{"the child's get" if CHILD else "the parent's fork"} took {took:.2f} s""")
