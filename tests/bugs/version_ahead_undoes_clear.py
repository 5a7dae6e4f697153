"""A Clear is undone, though every server's clock is right, if the record's version is ahead of the clock.

Two recoveries by release 0.2.0 leave it 36 hours ahead. Here one recovery by a fast clock stands in for them.
No Clear leaps meanwhile. etcd then comes back with an older disk while the nodes are paused, and a Clear is
confirmed before the recovery.
Passes if nothing that it cleared can be read. With `control`, the first recovery goes by the right time.
"""

import sys
import time
from signal import SIGCONT, SIGSTOP

from backed_up import ETCD, METAS, BackedUpPool, fast_clock, kill
from harness import KIB, missing, run, save, wait_until
from verdict import verdict

pool = BackedUpPool()
kill(*pool.metas.values())
run("recover", ETCD, env={} if "control" in sys.argv else fast_clock())
pool.start_metas(*METAS)
pool.wait_healthy()
pool.back_up()
client = pool.client()
for _ in range(30):
    wait_until(client.clear, "a Clear")
objects = save(client, "k", 100, 16 * KIB)

pool.signal_nodes(SIGSTOP)
kill(*pool.metas.values())
pool.put_back_old_disk()
wait_until(pool.etcd_serves, "etcd")
pool.start_metas(*METAS)
time.sleep(13)
wait_until(client.clear, "a Clear with the nodes away", timeout=120)
pool.signal_nodes(SIGCONT)
pool.recover()
pool.wait_healthy()
back = len(objects) - len(missing(client, objects))
verdict(back, f"{back} of {len(objects)} objects can be read after a confirmed Clear")
