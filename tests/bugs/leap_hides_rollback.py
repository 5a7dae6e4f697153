"""A metadata server that was paused while etcd was rolled back goes on, if a Clear has been made meanwhile.

The record's version is by then greater than the one that the server knows. Passes if the server stops.
"""

import subprocess
import time
from signal import SIGCONT, SIGSTOP

from backed_up import METAS, BackedUpPool, kill
from verdict import verdict

pool = BackedUpPool()
client, sleeper = pool.client(), pool.metas["m2"]
for _ in range(10):
    assert client.clear()
pool.signal_nodes(SIGSTOP)
sleeper.send_signal(SIGSTOP)
kill(pool.metas["m0"], pool.metas["m1"])
pool.put_back_old_disk()
pool.start_metas("m0", "m1")
time.sleep(22)
print("the Clear was confirmed:", pool.client("other/model", METAS["m0"]).clear())
pool.signal_nodes(SIGCONT)
sleeper.send_signal(SIGCONT)
try:
    status = sleeper.wait(timeout=20)
except subprocess.TimeoutExpired:
    status = None
verdict(status is None, f"the exit status of the server that was paused is {status}")
