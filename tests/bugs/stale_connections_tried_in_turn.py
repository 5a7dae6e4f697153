"""A client tries its idle connections one by one after a firewall has forgotten them, so its calls fail.

Long restores open eight connections to each of five nodes. Then their packets are dropped, while new
connections work. Passes if the next restore of one chunk is whole within the default timeout, or with `put`,
if the next Put is stored. With `control`, nothing is dropped.
"""

import subprocess
import sys
import time

from harness import MIB, payload, wait_until
from hosts import Site, prompt, publish, restore, sh
from verdict import verdict

site = Site()
site.start_metadata()
host = site.machine("nodes", 10)
for i in range(5):
    site.node(f"n{i}", f"--listen={host}:{7100 + i}", on="nodes")
site.wait_healthy(5)
keys, state = prompt(64, 4 * MIB)
wait_until(lambda: publish(site.client(), keys, state)[0] == "stored", "the Puts")
site.machine("engine", 11)
site.move_to("engine")
client = site.client()


def own_ports() -> list[str]:
    """Those of its connections to the nodes, once they are many."""
    restore(client, keys, state)
    lines = subprocess.check_output(["ss", "-Htn", "state", "established", "dst", host], text=True)
    ports = [line.split()[2].rpartition(":")[2] for line in lines.splitlines()]
    return ports if len(ports) >= 35 else []


ports = wait_until(own_ports, "many connections")
time.sleep(1)
if "control" not in sys.argv:
    rule = f"type filter hook input priority 0; ip saddr {host} tcp dport {{ {', '.join(ports)} }} drop;"
    sh(f"nft 'table ip forgetful {{ chain c {{ {rule} }}; }}'")
began = time.monotonic()
if "put" in sys.argv:
    end = client.put("new", payload("new", 4 * MIB)).value
else:
    end = restore(client, keys[:1], state[:1])[0]
verdict(end not in ("stored", "whole"), f"the call ended as {end} after {time.monotonic() - began:.1f} s")
