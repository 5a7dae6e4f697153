"""A Clear is undone, though every server's clock is right, if the record's version is ahead of the clock.

Two recoveries by release 0.2.0 leave it 36 hours ahead. etcd then comes back with an older disk
while the nodes are paused, and a Clear is confirmed before the recovery.
Passes if, after the release, nothing that it cleared can be read, and another tenant has lost nothing.
"""

import time
from signal import SIGCONT, SIGSTOP

from backed_up import METAS, BackedUpPool, kill
from harness import KIB, missing, save, wait_until
from verdict import verdict


def recovered_twice() -> bytes:
    """The record that those recoveries leave: no servers, and a version and epochs of the clock plus 2^24."""
    ahead = int(time.time() * 128) + (1 << 24)
    varint = bytes(ahead >> shift & 127 | 128 * (shift < 35) for shift in range(0, 42, 7))
    shard = b"\x08" + varint
    return b"\x09pool id!" + b"\x10" + varint + (bytes([0x2A, len(shard)]) + shard) * 64


pool = BackedUpPool(recovered_twice())
client, other = pool.client(), pool.client("search/model")
for _ in range(30):
    wait_until(client.clear, "a Clear")
kept = save(other, "k", 10, 16 * KIB)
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
pool.release()
pool.wait_healthy()
back = len(objects) - len(missing(client, objects))
lost = len(missing(other, kept))
verdict(back or lost, f"{back} of {len(objects)} cleared objects can be read, and {lost} others are lost")
