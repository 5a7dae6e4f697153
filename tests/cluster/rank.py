"""A process that restores the same keys again and again, through shared buffers, and checks every byte.

For each line of its input it restores them once, and prints how many came and the bytes that buffers gave.
"""

import sys

import kvtarn
from harness import PATIENCE_S, payload

address, name = sys.argv[1:3]
count, size, shared_bytes = map(int, sys.argv[3:])
keys = [f"chunk-{n}" for n in range(count)]
expected = [payload(key, size) for key in keys]
with kvtarn.Client(
    address, timeout=PATIENCE_S, threads=1, share_with=name, shared_bytes=shared_bytes
) as client:
    for _ in sys.stdin:
        buffers = [bytearray(size) for _ in keys]
        before = client.counters()["bytes_from_shared_buffers"]
        restored = client.restore(keys, buffers).count
        assert buffers[:restored] == expected[:restored], "wrong bytes"
        print(restored, client.counters()["bytes_from_shared_buffers"] - before, flush=True)
