"""A node that crashes and restarts while it is being drained is called "empty, and can be stopped" before it
has read its SSD.

`kvtarn drain` and `retire` take the node's count of replicas at its word, and that is zero until its
catalogue is open. The node here has 60,000 replicas, which take it half a second; one of 2 TB takes 5 s or
more. The objects are single copies, so stopping it loses them.
Passes if the drain goes on or fails, or if nothing is lost when the node is stopped on its word. With the
argument `control`, the node does not restart.
"""

import contextlib
import subprocess
import sys
import time
from signal import SIGINT, SIGKILL

import kvtarn
from harness import KIB, payload, start, wait_until
from racked import ADDRESS, RackedPool
from verdict import verdict

pool = RackedPool(1, 0, "32MiB", ssd="512MiB")
client = kvtarn.Client(ADDRESS, threads=2, replicas=1, timeout=30)
keys = [f"k{i}" for i in range(60_000)]
for at in range(0, len(keys), 250):
    some = keys[at : at + 250]
    assert {result.value for result in client.publish(some, [payload(key, 4 * KIB) for key in some])} == {
        "stored"
    }
pool.port |= {"n1": 7101, "n2": 7102}
pool.start("n1", "n2")
wait_until(pool.whole, "two more nodes")

drain = start("drain", "n0", "--timeout=20s", f"--address={ADDRESS}")
time.sleep(0.5)
if "control" not in sys.argv:
    pool.end(SIGKILL, "n0")
    pool.start("n0")
with contextlib.suppress(subprocess.TimeoutExpired):
    drain.wait(15)
if drain.returncode != 0:
    verdict(False, f"after 15 s the drain has not claimed success; its exit code is {drain.returncode}")
said = drain.communicate()[0].strip()
pool.end(SIGINT, "n0")
time.sleep(2)

# The crash itself takes what was only in memory. That is at most 8,192 objects, and they are the newest.
on_ssd = keys[:40_000]
lost = sum(4_000 - len(pool.listed(on_ssd[at : at + 4_000])) for at in range(0, len(on_ssd), 4_000))
verdict(
    lost,
    f"the drain said '{said}'; with that node stopped, {lost} of {len(on_ssd)} objects that were on its SSD miss",
)
