"""A node that is heard, but cannot move payload, is given new objects, and its replicas are never repaired.

Here n0 can receive payload, but what it sends from its payload port is lost. Half of the objects are stored
before that, and half 5 s after the pool has named it. Then another node dies.
Passes if n0 gets none of the later objects, and every object can still be read.
"""

import time
from signal import SIGKILL

from harness import MIB, wait_until
from linked import LinkedPool, sh
from verdict import verdict

pool = LinkedPool(6, 0, "128MiB")
earlier = pool.save("earlier", 24, MIB)
on_n0 = sum("n0" in nodes for nodes in pool.holders(earlier))
assert on_n0
sh("ip netns exec n0-port iptables -A FORWARD -i eth1 -p tcp --sport 7100 -m length --length 1000: -j DROP")
wait_until(lambda: "cannot move payload" in str(pool.status()["problems"]), "the status to name the node")
time.sleep(5)
later = pool.save("later", 24, MIB)
placed = sum("n0" in nodes for nodes in pool.holders(later))

end = time.monotonic() + 30
while (repairs := pool.counter("repairs")) < on_n0 and time.monotonic() < end:
    time.sleep(0.5)
pool.end(SIGKILL, "n0", "n1")
lost = pool.failing(earlier + later, MIB)
verdict(placed or lost, f"n0 got {placed} new objects; {repairs} repairs of {on_n0}; {len(lost)} unreadable")
