"""Long publishes that a reader has missed go before the restores of a client with a far shorter timeout.

Eight servers each publish 60 MiB over 80 Mbit/s. Their own restores have had 20 s. Passes if four other
clients' restores of 10 MiB are whole in the default timeout. With `control`, the writers' had that too.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

import kvtarn
import numpy
from harness import KIB, MIB
from lib import TOKEN
from linked import ADDRESS, LinkedPool
from verdict import verdict

pool = LinkedPool(8, 0, "256MiB")
for name in pool.port:
    pool.shape(name, "80mbit", "burst 64k latency 50ms")


def client_at(node: str) -> kvtarn.Client:
    with ThreadPoolExecutor(1, initializer=pool.move_to, initargs=(node,)) as thread:
        return thread.submit(kvtarn.Client, ADDRESS, threads=1, token=TOKEN).result()


def keys(prompt: object, count: int) -> list[str]:
    return [f"{prompt}-{i}" for i in range(count)]


def chunks(count: int, size: int) -> numpy.ndarray:
    return numpy.ones((count, size), numpy.uint8)


writers, readers = list(map(client_at, pool.port)), list(map(client_at, list(pool.port)[:4]))
pool.client.publish(keys("old", 40), chunks(40, 256 * KIB), timeout=30)
timeout = 5 if "control" in sys.argv else 20
for n, writer in enumerate(writers):  # So the links are measured.
    writer.publish(keys(f"warm{n}", 2), chunks(2, 2 * MIB), timeout=20)
    writer.restore(keys("old", 16), chunks(16, 256 * KIB), timeout=timeout)

state = chunks(60, MIB)
publishes = [writer.start_publish(keys(n, 60), state, timeout=60) for n, writer in enumerate(writers)]
time.sleep(0.3)
for n in range(len(writers)):
    pool.client.restore(keys(n, 60), numpy.empty_like(state), timeout=0.1)
time.sleep(0.5)
restores = []
for reader in readers:
    restores.append(reader.start_restore(keys("old", 40), chunks(40, 256 * KIB)))
    time.sleep(0.7)
short = sum(call.result().count < 40 for call in restores)
for call in publishes:
    call.result()
verdict(short > 0, f"{short} of {len(restores)} restores were cut short beside wanted publishes")
