"""If a process can start only some of a client's threads, making the client hangs for ever, and SIGTERM does
not end it.

A limit on tasks (`ulimit -u`, or a container's pids.max) leaves room for 0, 1, 2 ... more threads. A forked
child makes its client on first use, so there the hang is inside an ordinary call.
Passes if `Client(...)` returns or raises within 10 s, whatever the room.
"""

import subprocess
import sys

from verdict import verdict

PROCESS = """
import os, resource, sys, kvtarn
os.setuid(54321)  # The limit does not hold for root, and counts all of a user's threads.
most = len(os.listdir("/proc/self/task")) + int(sys.argv[1])
resource.setrlimit(resource.RLIMIT_NPROC, (most, most))
try:
    kvtarn.Client("127.0.0.1:1", threads=4)
    print("made")
except Exception as error:
    print("raised", repr(error))
"""

hung = []
for room in range(6):
    process = subprocess.Popen([sys.executable, "-c", PROCESS, str(room)], stdout=subprocess.PIPE, text=True)
    try:
        outcome = process.communicate(timeout=10)[0].strip()
        assert process.returncode == 0
    except subprocess.TimeoutExpired:
        hung.append(room)
        process.terminate()
        try:
            process.wait(2)
            outcome = "hangs"
        except subprocess.TimeoutExpired:
            outcome = "hangs, and outlives SIGTERM"
            process.kill()
            process.wait()
    print(f"room for {room} threads: {outcome}")
verdict(hung, f"making a client hangs with room for {hung} of its 5 threads" if hung else "it never hangs")
