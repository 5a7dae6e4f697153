"""A node that was drained and stopped cancels the wait for a restarting rack, once a metadata server has restarted.

An operator drains a node, stops it when told that it is empty, and goes on to a rolling restart: the metadata servers,
and then the racks, each after a yes from the gate. Only heartbeats say that a node is draining, so a new metadata server
finds the node's empty session, and takes it for an absent holder in another rack (Fleet::Expect, WeighRestarts).
WeighRestarts then has the restarting rack repaired at once, which in a full pool evicts other objects. No Put is made.
The session lasts 2 minutes after the SIGTERM. Passes if at least 99% is kept.
With `control`, the drained node is left running.
"""

import sys
import time
from signal import SIGTERM

import racked
from harness import start, wait_until
from verdict import verdict

metas = {}


def start_and_note(*words, **options):
    process = start(*words, **options)
    if words[0] == "meta":
        metas[words[1].removeprefix("--name=")] = process, words, options
    return process


racked.start = start_and_note
pool = racked.RackedPool(13, 6, "64MiB")
pool.cli("drain", "n12")  # Of r0.
keys = pool.store(900, batch=2)
time.sleep(3)
held = pool.listed(keys)
assert 0 < len(held) < len(keys), "the pool should be full"
time.sleep(3)
if "control" not in sys.argv:
    pool.end(SIGTERM, "n12")
time.sleep(20)
for name, (process, words, options) in list(metas.items()):
    pool.wait_for_yes(name)
    process.terminate()
    process.wait()
    start_and_note(*words, **options)
    wait_until(pool.whole, name)
for rack in ("r1", "r2", "r3"):
    pool.wait_for_yes(rack)
    pool.end(SIGTERM, *pool.members(rack))
    time.sleep(15)  # journal/results/restarts.md gives 23 s for a node of 96 GB.
    pool.start(*pool.members(rack))
    wait_until(pool.whole, "a whole pool")
time.sleep(2)
kept, problems = len(pool.listed(held)), pool.status()["problems"]
verdict(
    kept < 0.99 * len(held), f"three racks' restarts kept {kept} of {len(held)} objects; status: {problems}"
)
