"""A restore of a large chunk through shared buffers is passed by later restores until it times out.

A call takes room as soon as an eighth of the buffers is free, so one whose next chunk is larger never finds
enough. With buffers of 256 MiB, four threads restore prompts of 4 MiB chunks again and again. One more
restores a chunk of 40 MiB. Passes if that gets it within the default 5 s. In `control` the chunk has 30 MiB.
"""

import sys
import threading
import time

import numpy
from harness import MIB
from lib import new_pool
from verdict import verdict

SIZE = (30 if "control" in sys.argv else 40) * MIB
pool = new_pool(nodes=1, memory="1GiB")
client = pool.client(share_with="server", shared_bytes=256 * MIB)
prompts = [[f"prompt-{prompt}-{n}" for n in range(32)] for prompt in range(4)]
for keys in prompts:
    assert all(put.cached for put in client.publish(keys, [bytes(4 * MIB)] * 32))
assert client.put("large", bytes(SIZE)).cached
counts: list[int] = []


def restore_again_and_again(keys: list[str]) -> None:
    buffers = numpy.ones((32, 4 * MIB), numpy.uint8)
    while True:
        counts.append(client.restore(keys, buffers).count)


for keys in prompts:
    threading.Thread(target=restore_again_and_again, args=(keys,), daemon=True).start()
time.sleep(1)
counts.clear()
began = time.monotonic()
result = client.restore(["large"], [bytearray(SIZE)], timeout=5)
took = time.monotonic() - began
verdict(
    result.count == 0, f"{result} after {took:.2f} s, in which {counts.count(32)} restores of 128 MiB ended"
)
