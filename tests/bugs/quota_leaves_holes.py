"""A quota still evicts from the head and the middle of a prompt, though 0.5.0 says that it takes the tail.

Four prompts of 32 chunks are published 8 chunks at a time with prefix=, as in quota_order, under a quota that
has room. It is then lowered to two and a half of them. The pool has three metadata servers, as the guide
asks. Passes if no chunk is held behind a hole. With `control`, there is one metadata server.

With `first`, there is one too, but the tenant had no quota while it published.
With `steady`, there are three, and the low quota is set from the start, exactly as in quota_order.
"""

import sys
import tempfile
import time
from pathlib import Path

import kvtarn
import numpy
from harness import MIB, Pool, wait_until
from verdict import verdict

servers = 1 if {"control", "first"} & set(sys.argv) else 3
pool = Pool(Path(tempfile.mkdtemp()), meta=servers, nodes=6, memory="128MiB")
pool.up()
chunks = numpy.ones((8, MIB), numpy.uint8)
prompts = [kvtarn.chunk_keys([n] * 256 * 32) for n in range(4)]
if "first" not in sys.argv:
    pool.run("quota", "chat/*", "100MiB" if "steady" in sys.argv else "1GiB")
client = pool.client(namespace="chat/model")
for keys in prompts:
    for at in range(0, 32, 8):
        assert all(result.cached for result in client.publish(keys[at : at + 8], chunks, prefix=keys[:at]))
        time.sleep(0.3)
pool.run("quota", "chat/*", "100MiB")
wait_until(lambda: pool.status()["objects"] < 4 * 32, "the first eviction")
time.sleep(1)
held, stranded = 0, 0
for keys in prompts:
    view = "".join("x" if found else "." for found in client.start_lookup(keys).result().found)
    held, stranded = held + view.count("x"), stranded + view.lstrip("x").count("x")
    print(" ", view)
assert 0 < held < 4 * 32, "the quota should have evicted some chunks"
verdict(stranded, f"{stranded} of the {held} chunks held are behind a hole")
