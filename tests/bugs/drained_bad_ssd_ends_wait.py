"""A node with a failed SSD that was drained and stopped cancels the wait for a restarting rack.

`kvtarn drain` calls it empty, but the metadata servers do not, since its drive may work again. When they give it
up, they take that for the loss of a holder in another rack, and give up the rack that is restarting with the
gate's leave (Fleet::WeighRestarts). Its repair evicts other objects of a full pool. No Put is made.
Passes if at least 99% is kept. With `control`, the drained node's drive is well.
"""

import sys
import time
from pathlib import Path
from signal import SIGINT, SIGTERM

import racked
from harness import wait_until
from verdict import verdict

pool = racked.RackedPool(12, 6, "64MiB")
pool.port["n12"], pool.rack["n12"], pool.ssd = 7112, "r0", "64MiB"
if "control" not in sys.argv:
    Path(f"{pool.dir}/n12").touch()  # Its folder cannot be opened.
pool.start("n12")
pool.ssd = None
wait_until(pool.whole, "n12")
assert any(node["ssd_failed"] for node in pool.status()["nodes"]) != ("control" in sys.argv)
print(pool.cli("drain", "n12").stdout.strip())
keys = pool.store(900, batch=2)
time.sleep(3)
held = pool.listed(keys)
assert 0 < len(held) < len(keys), "the pool should be full"
time.sleep(3)

# After a SIGTERM the same happens two minutes later.
pool.end(SIGTERM if "term" in sys.argv else SIGINT, "n12")
time.sleep(108 if "term" in sys.argv else 3)
print("status says:", pool.status()["problems"])
pool.wait_for_yes("r1")
pool.end(SIGTERM, *pool.members("r1"))
time.sleep(23)  # journal/results/restarts.md gives that for a node of 96 GB.
pool.start(*pool.members("r1"))
wait_until(pool.whole, "a whole pool")
time.sleep(2)
kept = len(pool.listed(held))
verdict(kept < 0.99 * len(held), f"one rack's restart kept {kept} of {len(held)} objects")
