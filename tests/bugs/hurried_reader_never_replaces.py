"""A key on nodes that cannot move payload "exists" for good, for a client whose reads have a short timeout.

Two of seven nodes lose large packets. After 25 s, a client reads each key with a timeout of 1 s, and puts
those that it cannot read. Passes if all of those are stored. With `control` the timeout is 5 s.
"""

import sys
import time

import kvtarn
from harness import MIB, payload
from linked import ADDRESS, TOKEN, LinkedPool, sh
from verdict import verdict

pool = LinkedPool(7, 0, "64MiB")
keys = pool.save("k", 32, MIB, kvtarn.Client(ADDRESS, token=TOKEN, replicas=1))
for node in "n0", "n1":
    for port in "--dport", "--sport":
        rule = f"-p tcp {port} 7100 -m length --length 1450: -j DROP"
        sh(f"ip netns exec {node}-port iptables -A FORWARD {rule}")
time.sleep(25)
client = kvtarn.Client(ADDRESS, token=TOKEN, replicas=1)
calls = {key: client.start_get(key, timeout=5 if "control" in sys.argv else 1) for key in keys}
unread = [key for key, call in calls.items() if call.result() is None]
assert unread
results = [client.put(key, payload(key, MIB)).value for key in unread]
verdict(
    set(results) != {"stored"}, f"{results.count('stored')} of {len(unread)} unreadable keys were put again"
)
