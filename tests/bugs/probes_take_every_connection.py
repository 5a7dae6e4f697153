"""Probes of a rack that is cut off take all of a client's connections, so reads of sound nodes time out.

A client with `max_connections=4` cannot reach one rack of four nodes, which the metadata servers still hear.
Its Puts find that out. Passes if it then restores an object of another rack for 8 s, and no restore times out
after 0.4 s. With `control`, it may have eight connections.
"""

import sys
import time

from harness import KIB, payload, wait_until
from hosts import Site, sh
from verdict import verdict

site = Site()
site.start_metadata()


def add_nodes(rack: str, number: int, count: int) -> str:
    host = site.machine(rack, number)
    for i in range(count):
        site.node(f"{rack}{i}", f"--listen={host}:{7100 + i}", f"--rack={rack}", memory="32MiB", on=rack)
    return host


def knows_the_cut() -> bool:
    keys = [f"{time.monotonic()}/{i}" for i in range(32)]
    client.publish(keys, [b"new"] * len(keys))
    return sum(node["unreachable_by"] > 0 for node in status()["nodes"]) == 4


def status() -> dict:
    site.move_to("near")
    return site.status()


add_nodes("near", 10, 1)
wait_until(lambda: site.client(replicas=1).put("saved", payload("saved", 64 * KIB)).cached, "the Put")
far = add_nodes("far", 11, 4)
site.wait_healthy(5)
site.machine("engine", 12)
sh(f"ip -n engine neigh add {far} lladdr 02:00:00:00:00:99 dev eth0")
site.move_to("engine")
client = site.client(max_connections=8 if "control" in sys.argv else 4, replicas=1)
wait_until(knows_the_cut, "the client to report the rack")

ends, until = [], time.monotonic() + 8
while time.monotonic() < until:
    ends.append(client.restore(["saved"], [bytearray(64 * KIB)], timeout=0.4).count)
    time.sleep(0.1)
verdict(not all(ends), f"{ends.count(0)} of {len(ends)} restores timed out")
