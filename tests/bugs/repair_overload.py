"""Repair starves while Puts are offered at more than the nodes' links can take.

LOAD is the Puts' share of the nodes' inbound caps. A node restarts empty. Passes if the 60 objects of another
tenant have their five pieces again within 30 s. repair_overload [LOAD=1.15]
"""

import itertools
import random
import sys
import threading
import time
from collections import Counter

from harness import MIB, payload, save, wait_until
from lib import Raw, key_of, new_pool
from verdict import verdict

CAP, NODES, load = 50_000_000, 6, float(sys.argv[1]) if sys.argv[1:] else 1.15
pool = new_pool(nodes=NODES, memory="768MiB", node_flag=[f"--max-rate={CAP}"])
pool.run("quota", "flood/*", "600MiB")
keys = [key_of(key, "chat/model") for key in save(pool.client(namespace="chat/model"), "v", 60, 4 * MIB)]
meta, results = Raw(pool.address, "", "chat/model"), Counter()
writers = [pool.client(namespace="flood/x", timeout=5, threads=1) for _ in range(6)]


def short():
    return sum(len(locations) < 5 for locations in meta.locations(keys))


def flood():
    data, due, draws, calls = payload("x", 4 * MIB), time.monotonic(), random.Random(1), []
    for n in itertools.count():
        due += draws.expovariate(load * NODES * CAP / (2 * 5 * MIB))  # Two chunks, with their parity.
        time.sleep(max(0, due - time.monotonic()))
        calls.append(draws.choice(writers).start_publish([f"{n}-0", f"{n}-1"], [data] * 2))
        while calls and calls[0].done():
            results.update(result.value for result in calls.pop(0).result())


threading.Thread(target=flood).start()
time.sleep(6)
pool.kill(node := pool.names("node")[0])
pool.restart(node)
began = time.monotonic()
at_first = wait_until(short, "the loss to show")
while (left := short()) and time.monotonic() < began + 30:
    time.sleep(0.25)
took, counters = time.monotonic() - began, pool.status()["meta"][0]["counters"]
print(f"Puts {dict(results)}; repairs {counters['repairs']}, failed copies {counters['copies_failed']}")
verdict(left, f"{left} of {at_first} objects still lack a piece after {took:.1f} s at a Put load of {load}")
