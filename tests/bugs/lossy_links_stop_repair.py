"""Every node's link loses 10% of its packets, and n0 dies. No repair ended, though plain TCP got through.

Passes if the repairs end while the loss goes on, and the next death then loses nothing. That takes about
25 s from when n0 is given up; the limit only ends a run in which repair has stopped.
"""

import time
from signal import SIGKILL

from harness import MIB
from linked import LinkedPool, sh
from verdict import verdict

LIMIT_S = 300


def repaired() -> bool:
    status = pool.status()
    made = sum(meta["counters"]["repairs"] for meta in status.get("meta", []) if meta["up"])
    return status["ready"] and made > 0 and status["under_replicated"] == 0


pool = LinkedPool(7, 0, "64MiB")
keys = pool.save("k", 20, 4 * MIB)
for node in pool.port:
    pool.lose(node, 10)
pool.end(SIGKILL, "n0")
give_up_at = time.monotonic() + LIMIT_S
while not repaired():
    if time.monotonic() > give_up_at:
        verdict(True, f"{pool.counter('repairs')} repairs ended and {pool.counter('copies_failed')} failed")
    time.sleep(1)

for node in pool.port:
    sh(f"ip netns exec {node}-port nft flush ruleset")
pool.end(SIGKILL, "n1")
give_up_at = time.monotonic() + 60
while (lost := pool.failing(keys, 4 * MIB)) and time.monotonic() < give_up_at:
    time.sleep(1)
verdict(lost, f"the next death lost {len(lost)} of {len(keys)} objects")
