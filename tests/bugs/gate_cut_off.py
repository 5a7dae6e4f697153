"""Clients cannot reach n0, and `status` says so. `status --may-restart` still lets n1 go, and reads then
fail.

Passes if the gate says no, or if all stays readable. Needs Debian's nftables.
"""

import subprocess
import time
from signal import SIGTERM

from harness import turn_near_copies_off
from racked import RackedPool
from verdict import verdict

turn_near_copies_off("its reads must depend on the nodes that hold the pieces")

pool = RackedPool(8, 0, "32MiB")
keys = pool.store(40)
rule = "table ip t { chain i { type filter hook input priority 0; tcp dport %d drop; }; }" % pool.port["n0"]
subprocess.run(["nft", "-f", "-"], input=rule, text=True, check=True)
assert not pool.unreadable(keys), "one node's absence should cost nothing"
pool.store(20, "more")  # So that the client reports n0.
time.sleep(4)
pool.store(20, "yet")
print("problems:", pool.status()["problems"])
if not pool.may_restart("n1"):
    verdict(False, "the gate said no")
pool.end(SIGTERM, "n1")
time.sleep(2)
failed = len(pool.unreadable(keys, batch=40))
verdict(failed, f"the gate said yes, and {failed} of {len(keys)} objects are unreadable while n1 restarts")
