"""`retire --dead` makes `status --may-restart` forget a node whose pieces have yet to be repaired.

Passes if a restart at the gate's first yes loses nothing.
"""

import time
from signal import SIGINT, SIGKILL

from racked import RackedPool
from verdict import verdict

pool = RackedPool(8, 0, "64MiB")
keys = pool.store(200)
pool.end(SIGKILL, "n0")
time.sleep(2)
print("n0 is dead. May n1 restart?", pool.may_restart("n1"))
print(pool.cli("retire", "n0", "--dead").stdout.strip())
began = time.monotonic()
pool.wait_for_yes("n1")
waited = time.monotonic() - began
pool.end(SIGINT, "n1")  # A restart that keeps no memory, such as a reboot.
pool.start("n1")
time.sleep(16)
lost = len(pool.unreadable(keys))
verdict(lost, f"the gate said yes after {waited:.1f} s, and {lost} of {len(keys)} objects are lost for good")
