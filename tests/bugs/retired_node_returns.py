"""A node that was drained, stopped and retired comes back as "absent" if the metadata servers restart within 13.5 s, as in
a roll, and then ends the wait for a restarting rack.

`retire --dead` only sets a flag in each server's memory, and stops it from telling its peers that the node was drained. The
node's empty sessions stay in the shards until it is given up. A new leader finds them, and takes the node for one that has just
fallen silent and may hold replicas. So the rack is repaired at once, which evicts from a full pool. No Put is made.
Passes if at least 99% is kept, and the status does not list the node. With `control`, the operator waits 16 s after retiring it.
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
pool = racked.RackedPool(13, 6, "48MiB")
pool.cli("drain", "n12")
keys = pool.store(700, batch=2)
time.sleep(3)
held = pool.listed(keys)
assert 0 < len(held) < len(keys), "the pool should be full"
time.sleep(3)
pool.end(SIGTERM, "n12")
pool.cli("retire", "n12", "--dead")
assert not pool.status()["problems"]
time.sleep(16 * ("control" in sys.argv))
for name, (process, words, options) in list(metas.items()):
    pool.wait_for_yes(name)
    process.terminate()
    process.wait()
    start_and_note(*words, **options)
    wait_until(lambda: pool.status()["ready"], name)
pool.wait_for_yes("r1")
pool.end(SIGTERM, *pool.members("r1"))
time.sleep(20)
pool.start(*pool.members("r1"))
wait_until(pool.whole, "a whole pool")
time.sleep(5)
kept, problems = len(pool.listed(held)), pool.status()["problems"]
verdict(kept < 0.99 * len(held) or problems, f"kept {kept} of {len(held)} objects; status: {problems}")
