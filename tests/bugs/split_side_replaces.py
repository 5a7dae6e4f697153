"""After a lasting split, the larger side's writers replace objects that the smaller side's clients can read.

Two of seven nodes and one client lose the other nodes and the other client. Each object has one copy.
Passes if no key that the first client has just read is stored again by the second.
"""

import time

import kvtarn
from harness import MIB, payload
from linked import ADDRESS, HUB, TOKEN, LinkedPool, sh
from verdict import verdict

pool = LinkedPool(7, 0, "64MiB")
reader = kvtarn.Client(ADDRESS, token=TOKEN, replicas=1, threads=2)
keys = pool.save("k", 32, MIB, reader)
for node in "n0", "n1":
    for rule in f"-s {HUB} -j ACCEPT", f"-d {HUB} -j ACCEPT", "-j DROP":
        sh(f"ip netns exec {node}-port iptables -A FORWARD {rule}")
pool.move_to("n2")
writer = kvtarn.Client(ADDRESS, token=TOKEN, replicas=1, threads=2)
time.sleep(30)
calls = [writer.start_get(key) for key in keys]
lost = [key for key, call in zip(keys, calls, strict=True) if call.result() is None]
readable = [key for key in lost if reader.get(key) == payload(key, MIB)]
assert readable
replaced = [key for key in readable if writer.put(key, payload("other", MIB)).value == "stored"]
verdict(bool(replaced), f"{len(replaced)} of {len(readable)} keys that a client could read were replaced")
