"""Repairs that read from a stuck node, and cannot succeed, hold up those that need nothing from it.

n0 can neither send nor receive large packets, and n1 dies. Objects with a piece on only one of them can be
repaired from sound nodes. After 60 s, n0 is killed. Passes if no repair was waiting for that.
With `control`, n0 dies with n1, which is the worse fault.
"""

import sys
import time
from signal import SIGKILL

from harness import MIB, wait_until
from linked import LinkedPool, sh
from verdict import verdict

pool = LinkedPool(8, 0, "256MiB")
keys = pool.save("k", 600, MIB)
wait_until(pool.whole, "a whole pool")
for way in "-i eth0 -p tcp --dport 7100", "-i eth1 -p tcp --sport 7100":
    sh(f"ip netns exec n0-port iptables -A FORWARD {way} -m length --length 1450: -j DROP")
wait_until(lambda: "cannot move payload" in str(pool.status()["problems"]), "n0 to be named")
pool.end(SIGKILL, "n1", *(["n0"] if "control" in sys.argv else []))
repairs = []
for _ in range(6):
    time.sleep(10)
    repairs.append(pool.counter("repairs"))
print("repairs, every 10 s:", repairs)
if "control" not in sys.argv:
    pool.end(SIGKILL, "n0")
time.sleep(15)
late = pool.counter("repairs") - repairs[-1]
verdict(late, f"{late} of {repairs[-1] + late} repairs waited until the stuck node was killed")
