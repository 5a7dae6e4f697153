"""A metadata server that misses a node's one announcement of its restart gives it up after 13.5 s, and repairs.

A stopping node says once that it will be back, and waits for no answer (StorageNode::MustStay). The other servers do
pass that on, but Fleet::HearOf ignores them about any node that this server has ever heard. Here one metadata server
loses the nodes' packets for 9 s, as a rack stops. In a full pool the repair evicts other objects. No Put is made.
Passes if at least 99% is kept. With `control`, the loss ends just before the rack stops.
Needs Debian's nftables.
"""

import subprocess
import sys
import time
from signal import SIGTERM

from harness import wait_until
from racked import RackedPool
from verdict import verdict

pool = RackedPool(12, 6, "64MiB")
keys = pool.store(900, batch=2)
time.sleep(3)
held = pool.listed(keys)
assert 0 < len(held) < len(keys), "the pool should be full"
time.sleep(3)


def cut(on):
    drop = "table inet t { chain c { type filter hook input priority 0; tcp dport 7001 drop; }; }"
    subprocess.run(["nft", "-f", "-"], input=drop if on else "flush ruleset", text=True, check=True)


if "control" in sys.argv:
    cut(True), time.sleep(9), cut(False), time.sleep(5)
pool.wait_for_yes("r1")
cut(True)
if "control" in sys.argv:
    cut(False)
pool.end(SIGTERM, *pool.members("r1"))
if "control" not in sys.argv:
    time.sleep(9), cut(False)
time.sleep(23)  # What journal/results/restarts.md gives for a node of 96 GB.
pool.start(*pool.members("r1"))
wait_until(pool.whole, "a whole pool")
time.sleep(2)
kept = len(pool.listed(held))
verdict(kept < 0.99 * len(held), f"one rack's restart kept {kept} of {len(held)} objects")
