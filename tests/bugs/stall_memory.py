"""While shards are stalled, the surviving metadata servers grow by gigabytes an hour.

etcd loses its quorum, and then one server dies, under a load of Puts. The load ends there. But the nodes
repeat their requests, each answer is held for a round that never ends, and each held answer keeps a whole
turn's arena.
Passes if neither survivor grows by 20 MiB in a minute of the stall.
"""

import tempfile
import threading
import time
from pathlib import Path

from harness import KIB, Pool, payload
from verdict import verdict

pool = Pool(Path(tempfile.mkdtemp()), meta=3, nodes=24, memory="8MiB")
pool.up()
pool.wait_healthy()
stalled = threading.Event()


def write(writer):
    client, data = pool.client(timeout=2), payload("any", 256 * KIB)
    for call in range(100_000):
        client.publish([f"{writer}-{call}-{i}" for i in range(64)], [data] * 64)
        if stalled.is_set():
            return


def resident_mib(name):
    return int(Path(f"/proc/{pool[name].pid}/status").read_text().partition("VmRSS:")[2].split()[0]) >> 10


for writer in range(3):
    threading.Thread(target=write, args=(writer,), daemon=True).start()
time.sleep(6)
pool.kill(*pool.names("etcd")[:2])
time.sleep(3)
victim, *survivors = pool.names("meta")
pool.kill(victim)
stalled.set()
time.sleep(10)
before = [resident_mib(name) for name in survivors]
time.sleep(60)
after = [resident_mib(name) for name in survivors]
verdict(
    max(b - a for a, b in zip(before, after, strict=False)) >= 20,
    f"in one idle minute the survivors went from {before} to {after} MiB",
)
