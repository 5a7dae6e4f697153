"""While a client's `token_file` cannot be opened promptly, as on a network file system that hangs, no call of
its ends.

The one thread that keeps every deadline reads the file, twice a second and before each transfer. A file lease
stands in for the file system here: it makes `open` wait. Passes if a call with a timeout of 1 s returns or
raises within 3 s.
"""

import contextlib
import fcntl
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from harness import MIB, save
from lib import TOKEN, new_pool
from verdict import verdict

HANG_S = 15
ENGINE = """
import contextlib, sys, time, kvtarn
client = kvtarn.Client(sys.argv[1], timeout=1, token_file=sys.argv[2])
for line in sys.stdin:
    began = time.monotonic()
    with contextlib.suppress(Exception):
        client.get("v-0")
    print(time.monotonic() - began, flush=True)
"""

pool = new_pool(nodes=2, token=TOKEN)
save(pool.client(), "v", 1, MIB)
token_file = Path(tempfile.mkdtemp()) / "token"
token_file.write_text(TOKEN)
engine = subprocess.Popen(
    [sys.executable, "-c", ENGINE, pool.address, token_file],
    stdin=subprocess.PIPE,
    stdout=subprocess.PIPE,
    text=True,
)
print(file=engine.stdin, flush=True)
normal = float(engine.stdout.readline())

signal.signal(signal.SIGIO, signal.SIG_IGN)
with open(token_file, "r+") as file:
    for _ in range(100):  # It is refused while the client has the file open.
        with contextlib.suppress(BlockingIOError):
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
            break
    assert fcntl.fcntl(file, fcntl.F_GETLEASE) != fcntl.F_UNLCK
    print(file=engine.stdin, flush=True)
    time.sleep(HANG_S)
took = float(engine.stdout.readline())
verdict(
    took > 3,
    f"with the file hung for {HANG_S} s, a get with a timeout of 1 s took {took:.2f} s, and before that {normal:.2f} s",
)
