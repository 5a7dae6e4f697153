"""Once a path has grown longer, its open connections crawl, though the links are idle.

The pacer takes any growth of the round trip over its least for a queue, and the kernel keeps that least for
five minutes. Here a client restores 4 MiB, and then its round trip to the nodes becomes 220 ms. Nothing is
lost, and nothing else is sent. Passes if the last 4 of its next 6 restores are whole. With `control`, the
client connects only after the change.
"""

import sys
import time

import kvtarn
from harness import MIB, payload
from linked import ADDRESS, TOKEN, LinkedPool
from verdict import verdict


def restore(client: kvtarn.Client) -> tuple[str, float]:
    buffer, began = bytearray(4 * MIB), time.monotonic()
    result = client.restore(keys, [buffer])
    took = round(time.monotonic() - began, 1)
    assert not result.count or buffer == payload(keys[0], 4 * MIB)
    return str(result.stopped_by or "whole"), took


pool = LinkedPool(6, 0, "64MiB")
keys = pool.save("k", 1, 4 * MIB)
assert restore(pool.client)[0] == "whole"
for node in pool.port:
    pool.delay(node, 0.11)
time.sleep(3)
reader = kvtarn.Client(ADDRESS, threads=2, token=TOKEN) if "control" in sys.argv else pool.client
ends = [restore(reader) for _ in range(6)]
verdict(any(end != "whole" for end, _ in ends[2:]), f"the restores, and their seconds: {ends}")
