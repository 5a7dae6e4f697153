"""A rebuild lasts for as long as one node is still listing what it holds. Until then that node takes no
Put, so a pool with too few other nodes refuses them.

The only metadata server restarts, and large packets reach it at 4 Mbit/s. Passes if a Put is stored within
20 s, which is the 12 s of a rebuild and room to spare. With `control`, the link is not slowed. With `beside`,
there is a second node, which is empty, and no saved key may be stored again.
"""

import subprocess
import sys
import time

from lib import new_pool
from verdict import verdict

pool = new_pool(nodes=1, replicas=1, memory="2GiB", meta_flag=["--shards=1"])
client = pool.client(timeout=60)
for batch in range(300):
    keys = [f"old-{batch}-{n}" for n in range(1000)]
    assert {result.value for result in client.publish(keys, [b"bytes"] * len(keys))} == {"stored"}

if "beside" in sys.argv:
    keys = [key for batch in range(300) if client.lookup([key := f"old-{batch}-0"])]
    print(f"{len(keys)} of 300 keys that were sampled have not been evicted")
    assert keys
    pool.add_node("empty")
meta = pool.names("meta")[0]
port = pool.address.rpartition(":")[2]
if "control" not in sys.argv:
    for command in (
        "ip link set lo mtu 1500 gso_max_segs 1",
        "tc qdisc add dev lo root handle 1: htb",
        "tc class add dev lo parent 1: classid 1:1 htb rate 4mbit",
        f"tc filter add dev lo parent 1: u32 match ip dport {port} 0xffff match u16 0x400 0x400 at 2 flowid 1:1",
    ):
        subprocess.run(command.split(), check=True)
pool.kill(meta)
pool.start("restart", meta)
began = time.monotonic()
client = pool.client(timeout=1)
while (result := client.put(f"new-{time.monotonic()}", b"bytes").value) != "stored":
    if time.monotonic() > began + 20:
        break
    time.sleep(0.5)
if "beside" in sys.argv:
    again = client.publish(keys, [b"other"] * len(keys), timeout=5)
    if any(each.value == "stored" for each in again):
        verdict(True, "a saved key was stored again")
print(pool.status()["problems"])
verdict(result != "stored", f"{time.monotonic() - began:.0f} s after the restart, a Put is {result}")
