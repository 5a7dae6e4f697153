"""A Clear that is confirmed after etcd's recovery is undone, if the metadata servers' clocks had been fast.

Earlier Clears were made under those clocks, and etcd has lost them. Every node is paused, so none can say so.
Passes if, after they have returned, a second recovery and a release, nothing that was cleared can be read, and
another tenant has lost nothing.
With `control` the clocks are right. With `prefix` the whole tenant is cleared.
With `unrecovered` the servers start on the old disk with no recovery, and the Clear comes before the only one.
"""

import sys
import time
from signal import SIGCONT, SIGSTOP

from backed_up import ADDRESS, METAS, BackedUpPool, fast_clock, kill
from harness import KIB, missing, run, save, wait_until
from verdict import verdict

pool = BackedUpPool(env={} if "control" in sys.argv else fast_clock())
client, other = pool.client(), pool.client("search/model")


def clear():
    if "prefix" in sys.argv:
        return run("clear", "chat/*", f"--address={ADDRESS}", code=None).returncode == 0
    return client.clear()


def within_a_minute(condition):
    deadline = time.monotonic() + 60
    while not (met := condition()) and time.monotonic() < deadline:
        time.sleep(0.5)
    return met


wait_until(other.clear, "a Clear")
wait_until(client.clear, "a Clear")
kept = save(other, "k", 10, 16 * KIB)
objects = save(client, "k", 100, 16 * KIB)
pool.signal_nodes(SIGSTOP)
kill(*pool.metas.values())
pool.put_back_old_disk()
if "unrecovered" in sys.argv:
    wait_until(pool.etcd_serves, "etcd")
    pool.start_metas(*METAS)
else:
    pool.recover()
time.sleep(22)
wait_until(clear, "a Clear with the nodes away", timeout=120)
pool.signal_nodes(SIGCONT)
wait_until(lambda: "kvtarn release" in str(pool.problems()), "the pool to hold its objects")
time.sleep(10)
pool.recover()
pool.release()
if not within_a_minute(lambda: not pool.problems()):
    verdict(True, f"a second recovery did not mend the pool: {pool.problems()}")
back, lost = len(objects) - len(missing(client, objects)), len(missing(other, kept))
verdict(back or lost, f"{back} of {len(objects)} cleared objects can be read, and {lost} others are lost")
