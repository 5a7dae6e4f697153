"""Lookups leave by quick rounds, and none that begins after a Remove or a Clear hits."""

from concurrent.futures import ThreadPoolExecutor
from threading import Event

from harness import Pool, wait_until

READERS = 3


def quick_answers(pool: Pool) -> int:
    return sum(server.get("counters", {}).get("quick_answers", 0) for server in pool.status()["meta"])


def test_no_lookup_hits_after_a_remove_or_a_clear_while_others_keep_the_desks_busy(pool: Pool) -> None:
    keys = [f"key-{i}" for i in range(40)]
    client = pool.client()
    done = Event()

    def read() -> None:
        reader = pool.client()
        while not done.is_set():
            reader.lookup(keys)

    def save(key: str) -> None:
        wait_until(lambda: client.put(key, b"state").value in ("stored", "exists"), f"{key} to be saved")

    def hit_and_remove(key: str) -> None:
        wait_until(lambda: client.lookup([key]) == 1, f"{key} to hit")
        assert client.remove(key, timeout=60)

    for key in keys:
        save(key)
    with ThreadPoolExecutor(READERS) as threads:
        readers = [threads.submit(read) for _ in range(READERS)]
        try:
            wait_until(lambda: quick_answers(pool) > 0, "an answer to leave by a quick round")
            for key in keys[::2]:
                hit_and_remove(key)
                assert client.lookup([key]) == 0
            assert client.clear(timeout=60)
            assert not any(client.lookup([key]) for key in keys)
        finally:
            done.set()
        for reader in readers:
            reader.result()
