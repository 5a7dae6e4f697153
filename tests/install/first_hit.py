"""What a new user does after `pip install`: starts a pool, saves a prompt's state, and restores it."""

import os

import kvtarn

with kvtarn.local_pool() as pool:
    client = pool.client()
    keys = kvtarn.chunk_keys(list(range(1024)))
    chunks = [os.urandom(4 << 20) for _ in keys]
    client.publish(keys, chunks)
    buffers = [bytearray(4 << 20) for _ in keys]
    assert client.restore(keys, buffers).count == len(keys) == 4
    assert buffers == chunks
    print("hit")
