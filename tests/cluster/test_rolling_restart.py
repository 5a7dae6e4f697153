"""Restarting every process in turn, under load, fails no restore of saved data at two replicas."""

import itertools
import random
import time
from collections import Counter

from harness import KIB, MIB, payload, repeatedly, wait_until

CHUNK_BYTES = 64 * KIB
PROMPT_CHUNKS = 4
# Two replicas of them all fit on any two nodes, so nothing is evicted.
MOST_PROMPTS = 600


def test_a_rolling_restart_under_load_fails_no_restore(make_pool):
    pool = make_pool(memory="256MiB")
    writer, readers = pool.client(), [pool.client(timeout=5) for _ in range(2)]
    numbers, saved, restores = itertools.count(), [], [0]

    def publish():
        time.sleep(0.02)
        if (number := next(numbers)) < MOST_PROMPTS:
            keys = [f"{number}/{depth}" for depth in range(PROMPT_CHUNKS)]
            results = writer.publish(keys, [payload(key, CHUNK_BYTES) for key in keys])
            if all(result.value == "stored" for result in results):
                saved.append(keys)

    def restore(client, keys):
        buffers = [bytearray(CHUNK_BYTES) for _ in keys]
        assert client.restore(keys, buffers).stopped_by is None, keys
        assert buffers == [payload(key, CHUNK_BYTES) for key in keys]
        restores[0] += 1

    while len(saved) < 50:
        publish()
    with repeatedly(publish, *(lambda c=c: restore(c, random.choice(saved)) for c in readers)) as check:
        for name in pool.names():
            before = restores[0]
            pool.restart(name)
            pool.wait_healthy()  # What docs/operations.md tells an operator to wait for.
            wait_until(lambda before=before: check() or restores[0] > before + 20, "the load to go on")
    for keys in saved:
        restore(readers[0], keys)
    print(f"{restores[0]} restores of {len(saved)} prompts")


def test_a_node_that_stops_leaves_no_put_in_doubt(make_pool):
    """Puts follow one another without a pause, so at every stop some are between seal and verdict."""
    pool = make_pool(nodes=6, memory="256MiB")
    client, numbers, results = pool.client(), itertools.count(), Counter()

    def put():
        results[client.put(str(next(numbers)), bytes(MIB)).value] += 1

    with repeatedly(put, put, put, put):
        for name in 2 * pool.names("node"):
            pool.restart(name)
            pool.wait_healthy()
    assert results.keys() == {"stored"}, results
