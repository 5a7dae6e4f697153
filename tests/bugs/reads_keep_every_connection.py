"""Restores that overlap keep a client's only connection for good, so its Puts are refused in an idle pool.

Six threads of a client with `max_connections=1` restore one chunk again and again, from a node whose link is
capped. Passes if three Puts of that client are stored meanwhile. With `control`, it may have 16 connections.
"""

import sys
import time

from harness import KIB, MIB, payload, repeatedly, wait_until
from hosts import Site, sh
from verdict import verdict

site = Site()
site.start_metadata()
host = site.machine("nodes", 10)
for i in range(6):
    site.node(f"n{i}", f"--listen={host}:{7100 + i}", memory="32MiB", on="nodes")
site.wait_healthy(6)
wait_until(lambda: site.client(replicas=1).put("hot", payload("hot", MIB)).cached, "the first Put")
sh("tc -n nodes qdisc add dev eth0 root tbf rate 200mbit burst 140k latency 50ms")
client = site.client(max_connections=16 if "control" in sys.argv else 1)


def read() -> None:
    assert client.restore(["hot"], [bytearray(MIB)], timeout=30).count == 1


with repeatedly(*[read] * 6):
    time.sleep(0.5)
    ends = [client.put(f"new{i}", payload("new", 64 * KIB)).value for i in range(3)]
verdict(set(ends) != {"stored"}, f"the Puts ended as {ends}")
