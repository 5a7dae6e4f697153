"""After a client has been paused in mid-restore, its restores say `overloaded` although the pool is idle.

It counts the pause as time in which its link was busy, and so takes the link for one that cannot carry a
chunk in time. The client restores four chunks of 40 MiB over and over, is paused for 30 s, and then asks
twice a second. That is done up to three times, since the pause must fall within a transfer.
Passes if every restore that begins more than a second after the pause is whole.
"""

import signal
import subprocess
import sys
import time

from harness import MIB, save, turn_near_copies_off
from lib import new_pool
from verdict import verdict

turn_near_copies_off("its repeated reads must cross the nodes' links")

ENGINE = """
import sys, time, kvtarn, numpy
client, keys = kvtarn.Client(sys.argv[1]), [f"v-{i}" for i in range(4)]
buffers = numpy.zeros((4, 40 << 20), numpy.uint8)
print(flush=True)
began = time.monotonic()
while time.monotonic() - began < 20:
    client.restore(keys, buffers)
time.sleep(1)
for _ in range(12):
    print(client.restore(keys, buffers).stopped_by or "whole")
    time.sleep(0.5)
"""

pool = new_pool(nodes=6, memory="256MiB")
save(pool.client(), "v", 4, 40 * MIB)
for _ in range(3):
    engine = subprocess.Popen([sys.executable, "-c", ENGINE, pool.address], stdout=subprocess.PIPE, text=True)
    engine.stdout.readline()
    time.sleep(2)
    engine.send_signal(signal.SIGSTOP)
    time.sleep(30)
    engine.send_signal(signal.SIGCONT)
    ends = engine.communicate(timeout=90)[0].split()
    assert len(ends) == 12, (engine.returncode, ends)
    print(*ends)
    if failed := 12 - ends.count("whole"):
        break
verdict(failed, f"{failed} of the 12 restores from 1 to 7 s after the pause failed, in an idle pool")
