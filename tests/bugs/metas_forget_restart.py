"""Restarting the metadata servers in turn, each at the gate's first yes, makes the pool forget a rack's restart.

That a node will be back is in no shard's log. Peers repeat it only every 250 ms, and Fleet::HearOf drops the report
until the new server leads a shard, while the gate says yes as soon as that server is a backup. So the rack is given up
after 12 s, and its repair evicts from a full pool. No Put is made. `helm upgrade` restarts both kinds side by side.
Passes if at least 99% is kept. With `control`, there are 2 s between the restarts.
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
pool = racked.RackedPool(10, 5, "64MiB")
keys = pool.store(800, batch=2)
time.sleep(3)
held = pool.listed(keys)
assert 0 < len(held) < len(keys), "the pool should be full"
time.sleep(3)
pool.wait_for_yes("r1")
pool.end(SIGTERM, *pool.members("r1"))
time.sleep(2)
began = time.monotonic()
for name, (process, words, options) in list(metas.items()):
    pool.wait_for_yes(name)
    process.terminate()
    process.wait()
    start_and_note(*words, **options)
    wait_until(lambda: pool.status()["ready"], name)
    time.sleep(2 * ("control" in sys.argv))
took = time.monotonic() - began
time.sleep(18)
pool.start(*pool.members("r1"))
wait_until(pool.whole, "a whole pool")
time.sleep(5)
kept = len(pool.listed(held))
verdict(kept < 0.99 * len(held), f"the servers restarted in {took:.1f} s; kept {kept} of {len(held)} objects")
