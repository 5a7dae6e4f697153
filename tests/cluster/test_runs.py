"""Runs on real nodes: in memory, on SSD, from parity, and across restarts."""

from collections.abc import Callable

import kvtarn
import pytest
from harness import KIB, payload
from harness.pool import Pool

CHUNK_BYTES = 224 * KIB + 1
CHUNKS = 256
REMOVED = 21


@pytest.mark.parametrize(("replicas", "bytes_a_byte"), [(None, 1.27), (2, 2)])
def test_small_chunks_share_their_replicas_and_outlive_restarts_and_a_node(
    make_pool: Callable[..., Pool], replicas: int | None, bytes_a_byte: float
) -> None:
    pool = make_pool(meta=1, nodes=7, memory="16MiB", ssd="128MiB", node_flag=["--ssd-writes-per-day=0"])
    client = pool.client(replicas=replicas)
    prompts = [kvtarn.group_keys(f"{name}/{n}" for n in range(CHUNKS)) for name in ("old", "new")]
    chunks = {key: payload(key.hex(), CHUNK_BYTES) for prompt in prompts for key in prompt}
    for prompt in prompts:
        for first in range(0, CHUNKS, 16):
            keys = prompt[first : first + 16]
            results = client.publish(keys, [chunks[key] for key in keys], prefix=prompt[:first])
            assert {result.value for result in results} == {"stored"}
    assert pool.total("payload_bytes_received") <= bytes_a_byte * len(chunks) * CHUNK_BYTES
    assert pool.total("replicas") < len(chunks) and pool.total("ssd_used_bytes") > 0
    assert all(client.remove(prompt[REMOVED]) for prompt in prompts)

    def check() -> None:
        for prompt in prompts:
            buffers = [bytearray(CHUNK_BYTES) for _ in prompt]
            found = client.restore(prompt, buffers, past_gaps=True).found
            assert [n for n in range(CHUNKS) if not found[n] or buffers[n] != chunks[prompt[n]]] == [REMOVED]
            assert not found[REMOVED]
            assert client.get(prompt[REMOVED + 1]) == chunks[prompt[REMOVED + 1]]

    check()
    for name in (*pool.names("node"), *pool.names("meta")):
        pool.restart(name)
        pool.wait_healthy()
    check()
    pool.kill("store-a")
    check()
    pool.wait_for_repair()
    pool.kill("store-b")
    check()
