"""While half of the nodes cannot move payload, nothing that they hold is rebuilt on the others.

Three of six nodes lose large packets. Each object has two copies. Passes if any is repaired within 45 s.
"""

import time

import kvtarn
from harness import MIB
from linked import ADDRESS, TOKEN, LinkedPool, sh
from verdict import verdict

pool = LinkedPool(6, 0, "64MiB")
pool.save("k", 32, MIB, kvtarn.Client(ADDRESS, token=TOKEN, replicas=2))
for node in "n0", "n1", "n2":
    for port in "--dport", "--sport":
        rule = f"-p tcp {port} 7100 -m length --length 1450: -j DROP"
        sh(f"ip netns exec {node}-port iptables -A FORWARD {rule}")
time.sleep(45)
verdict(not (repairs := pool.counter("repairs")), f"{repairs} copies were made")
