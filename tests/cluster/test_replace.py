"""A Put replaces an object that cannot be read (R3)."""

import itertools
import signal
from collections.abc import Callable

import kvtarn
from harness import Pool, wait_until


def test_puts_go_on_past_a_shards_room_for_bars(make_pool: Callable[..., Pool]) -> None:
    pool = make_pool(meta=1, nodes=1, replicas=1)
    client = pool.client(timeout=30)
    groups = (kvtarn.group_keys(f"{n}/{i}" for i in range(32))[16:] for n in itertools.count())
    prompts = list(itertools.islice((keys for keys in groups if keys[0][16] % 64 == 0), 600))

    def put(keys: list[bytes], data: bytes) -> None:
        assert {each.value for each in client.publish(keys, [data] * len(keys))} == {"stored"}

    for keys in prompts:
        put(keys, b"first")
    (leaver,) = pool.names("node")
    pool.add_node("newcomer")
    pool.kill(leaver, number=signal.SIGTERM)
    for keys in prompts:
        put(keys[:-1], b"later")
    assert 7800 <= pool.status()["meta"][0]["counters"]["bars"] < 7900, "of 9,000 that were wanted"

    pool.restart(leaver)
    wait_until(lambda: client.lookup(prompts[-1]) == 16, "the node's return")
    for keys in prompts:
        buffers = [bytearray(5) for _ in keys]
        assert client.restore(keys, buffers).count == 16
        assert buffers == [b"later"] * 15 + [b"first"]
    assert client.remove(prompts[-1][-1])
