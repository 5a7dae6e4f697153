"""Repair never reads from a stuck node, even one that serves every read, so readable objects are lost.

Here n0 cannot receive large packets, as behind a wrong MTU, but sends them well. Each object has one copy.
The operator drains n0 before mending it. Passes if the drain moves every object within 30 s.
With `control`, n0 is drained as soon as it has the fault, before it has been stuck for 12 s.

With `death`, objects have the default parity, and nobody drains. n1 dies 2 s after n0 is named. All objects
are still read. After 45 s n0 is stopped, as the guide says. Passes if every object can then be read.
With `death control`, n1 dies as soon as n0 has the fault.
"""

import subprocess
import sys
import time
from signal import SIGKILL

import kvtarn
from harness import MIB, start, wait_until
from linked import ADDRESS, TOKEN, LinkedPool, sh
from verdict import verdict

death, control = "death" in sys.argv, "control" in sys.argv
pool = LinkedPool(8, 0, "64MiB")
keys = pool.save("k", 48, MIB, kvtarn.Client(ADDRESS, token=TOKEN, replicas=None if death else 1))
wait_until(pool.whole, "a whole pool")
rule = "-i eth0 -p tcp --dport 7100 -m length --length 1450: -j DROP"
sh(f"ip netns exec n0-port iptables -A FORWARD {rule}")
if not control:
    wait_until(lambda: "cannot move payload" in str(pool.status()["problems"]), "n0 to be named")
    time.sleep(2 if death else 14)
if death:
    pool.end(SIGKILL, "n1")
    time.sleep(45)
else:
    drain = start("drain", "n0", f"--address={ADDRESS}", f"--token={TOKEN}", stdout=subprocess.DEVNULL)
    time.sleep(30)
readable = sum(not pool.failing([key], MIB) for key in keys)
status, repairs = pool.status(), pool.counter("repairs")
print(status["problems"])
pool.end(SIGKILL, "n0")
lost = pool.failing(keys, MIB)
verdict(
    lost, f"{readable} of {len(keys)} were readable, {repairs} repaired; without n0, {len(lost)} are lost"
)
