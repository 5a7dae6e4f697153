"""A node that gets SIGTERM during a rebuild, before its inventory, is repaired at once, and a full pool
evicts for it.

The server has heard it, so it no longer counts as yet to report. And the index lists none of its pieces, so
their repair does not count as standing in for a restart, though `status` says that repair waits.
Passes if every object is there once the node is back. With `control`, it stops after its inventory.
"""

import signal
import sys
import time

from harness import MIB, save, wait_until
from lib import new_pool
from verdict import verdict

pool = new_pool(nodes=6, memory="32MiB")
client = pool.client()
keys = list(save(client, "k", 300, MIB))
time.sleep(3)


def cached() -> set[str]:
    return {key for key in keys if client.probe([key]).count}


before = cached()
pool.restart("meta-a")
wait_until(lambda: (pool["meta-a"].dir / "log").read_text().count("node=store-a") > 1, "a heartbeat")
time.sleep(6 if "control" in sys.argv else 0.2)
pool.kill("store-a", number=signal.SIGTERM)
wait_until(lambda: pool.status()["ready"], "the rebuild")
time.sleep(5)
awaited = pool.node_status("store-a")["back_within_s"]
pool.restart("store-a")
pool.wait_healthy()
lost = len(before - cached())
verdict(
    lost > 0, f"{lost} of {len(before)} objects were lost, with {awaited:.0f} s of the wait for the node left"
)
