"""While a node dies in every start, the keys of its single copies can be neither read nor put again.

The node is killed as in crash_loop_never_repaired. Passes if, after 18 s of that, every key can be put and
read. With `control`, it stays down from the first.
"""

import sys
import time
from signal import SIGKILL

from harness import KIB, payload, wait_until
from linked import LinkedPool, sh
from verdict import verdict


def arrivals() -> int:
    return pool.log().count('"node is present" node=n0')


def die_in_a_start() -> None:
    earlier = arrivals()
    pool.start("n0")
    wait_until(lambda: arrivals() >= earlier + len(pool.metas), "the node's first heartbeats")
    pool.end(SIGKILL, "n0")


pool = LinkedPool(4, 0, "8MiB", ssd="256MiB", meta_flags=["--shards=6", "--replicas=1"])
keys = pool.save("k", 2000, 32 * KIB)
pool.end(SIGKILL, "n0")
opened = pool.counter("sessions_opened")
sh("ip netns exec n0-port iptables -A FORWARD -i eth1 -m length --length 1000:65535 -j DROP")

for _ in range(18):
    time.sleep(1)
    if "control" not in sys.argv:
        die_in_a_start()
assert pool.counter("sessions_opened") == opened, "the node gave an inventory"
keys = keys[:200]
pool.client.publish(keys, [payload(key, 32 * KIB) for key in keys], timeout=8)
stuck = pool.failing(keys, 32 * KIB)
verdict(stuck, f"{len(stuck)} of {len(keys)} keys could not be put and read")
