"""A restart of the metadata servers forgets a reserved yes, so two racks are told yes within its ten seconds.

Leaves live only in each server's memory, no server passes them on, and the gate lets the last one that knows go.
`helm upgrade` restarts both kinds side by side. Passes if the second rack is told no, or if ten seconds have
gone by. With `control`, one server is left running.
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
pool = racked.RackedPool(12, 6, "64MiB")
keys = pool.store(32)
pool.cli("status", "--may-restart=r1", "--wait=60s", "--no-reserve")
began = time.monotonic()
pool.wait_for_yes("r1")
for name, (process, words, options) in list(metas.items())["control" in sys.argv :]:
    pool.wait_for_yes(name)
    process.terminate()
    process.wait()
    start_and_note(*words, **options)
    wait_until(lambda: pool.status()["ready"], name)
while not (yes := pool.may_restart("r2")) and time.monotonic() - began < 9:
    time.sleep(0.1)
took = time.monotonic() - began
if not yes or took >= 10:
    verdict(False, "the yes stayed reserved")
pool.end(SIGTERM, *pool.members("r1"), *pool.members("r2"))
verdict(True, f"r2 was told yes {took:.1f} s after r1; {len(pool.unreadable(keys))} of 32 cannot be read")
