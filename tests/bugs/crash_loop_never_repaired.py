"""A node that dies in every start, after its first heartbeat and before its inventory, is never repaired.

Any heartbeat ends a node's silence, so it is never given up, and its hidden replicas still count. Here n0 is
killed whenever it has been heard, and started again after the second that deploy/systemd gives. So that no
inventory can win that race, its port then drops large packets. After 30 s it stays down, and n1 dies.
Passes if every object can still be read. With `control`, n0 stays down from the first.
"""

import sys
import time
from signal import SIGKILL

from harness import KIB, wait_until
from linked import LinkedPool, sh
from verdict import verdict


def arrivals() -> int:
    return pool.log().count('"node is present" node=n0')


def die_in_a_start() -> None:
    earlier = arrivals()
    pool.start("n0")
    wait_until(lambda: arrivals() >= earlier + len(pool.metas), "the node's first heartbeats")
    pool.end(SIGKILL, "n0")


pool = LinkedPool(4, 0, "16MiB", ssd="256MiB", meta_flags=["--shards=6"])
keys = pool.save("k", 2000, 32 * KIB)
wait_until(pool.whole, "a whole pool")
pool.end(SIGKILL, "n0")
opened = pool.counter("sessions_opened")
sh("ip netns exec n0-port iptables -A FORWARD -i eth1 -m length --length 1000:65535 -j DROP")

end = time.monotonic() + 30
while time.monotonic() < end:
    time.sleep(1)
    if "control" not in sys.argv:
        die_in_a_start()
assert pool.counter("sessions_opened") == opened, "the node gave an inventory"
repairs = pool.counter("repairs")
pool.end(SIGKILL, "n1")
lost = pool.failing(keys, 32 * KIB)
verdict(lost, f"{repairs} repairs in 30 s; the next death lost {len(lost)} of {len(keys)} objects")
