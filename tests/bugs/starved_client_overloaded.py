"""A client that gets little CPU is turned away by an idle pool, long before its timeout.

It counts the time in which it did not run as time in which its link was busy. Here it is stopped for 0.5 s
after every 10 ms, as under a tight CPU quota. Eight threads each Get or restore one 8 MiB object at a time.
Passes if no call ends without its object before its timeout. With `control`, the client is never stopped.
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
import sys, time, kvtarn, concurrent.futures
client, end = kvtarn.Client(sys.argv[1], timeout=5, threads=1), time.monotonic() + 30
def read(number):
    ends, key, buffer = [], f"v-{number}", bytearray(8 << 20)
    while (began := time.monotonic()) < end:
        if number % 2:
            how = client.restore([key], [buffer]).stopped_by or "whole"
        else:
            how = "whole" if client.get(key) else "nothing"
        ends.append(how if how == "whole" or time.monotonic() - began < 4.5 else "timeout")
    return ends
print(flush=True)
ends = sum(concurrent.futures.ThreadPoolExecutor(8).map(read, range(8)), [])
print(*(f"{how}={ends.count(how)}" for how in set(ends)))
"""

pool = new_pool(nodes=6, memory="128MiB")
save(pool.client(), "v", 8, 8 * MIB)
engine = subprocess.Popen([sys.executable, "-c", ENGINE, pool.address], stdout=subprocess.PIPE, text=True)
engine.stdout.readline()
while engine.poll() is None and "control" not in sys.argv:
    time.sleep(0.01)
    engine.send_signal(signal.SIGSTOP)
    time.sleep(0.5)
    engine.send_signal(signal.SIGCONT)
ends = engine.communicate()[0].strip()
assert ends
verdict({each.split("=")[0] for each in ends.split()} - {"whole", "timeout"}, f"the calls ended as {ends}")
