"""A quota evicts a prompt from its head, so the chunks that it keeps lie behind a hole, where no restore can
use them.

Four prompts of 32 chunks under a quota that holds two and a half: first in one publish each, then 8 chunks at
a time with prefix=, as the vLLM adapter does. Passes if the tenant loses nothing that way: no chunk is held
behind a hole.
"""

import time

import kvtarn
import numpy
from harness import MIB
from lib import new_pool
from verdict import verdict

pool, chunks = new_pool(nodes=6, memory="256MiB"), numpy.ones((32, MIB), numpy.uint8)
prompts, held, stranded = [kvtarn.chunk_keys([n] * 256 * 32) for n in range(4)], 0, 0
for name, step, pause in ("a", 32, 1), ("b", 8, 0.3):
    pool.run("quota", f"{name}/*", "100MiB")
    client = pool.client(namespace=f"{name}/model")
    for keys in prompts:
        for at in range(0, 32, step):
            client.publish(keys[at : at + step], chunks[:step], prefix=keys[:at])
            time.sleep(pause)
    print(f"{step} chunks at a time (x is held):")
    for keys in prompts:
        view = "".join("x" if found else "." for found in client.start_lookup(keys).result().found)
        held, stranded = held + view.count("x"), stranded + view.lstrip("x").count("x")
        print(" ", view)
assert 0 < held < 2 * 4 * 32, "the quotas should have evicted some chunks"
verdict(stranded, f"{stranded} of the {held} chunks held are behind a hole")
