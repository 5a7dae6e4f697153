"""With two parities, two nodes die together under load, again and again, and no stored key is ever missed."""

import itertools
import random
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import history
from harness import Pool, wait_until
from key import keys_of
from recorder import Recorder
from traffic import prompt

ROUNDS = 4
PROMPTS_A_ROUND = 12
PATIENT_S = 30


def test_nothing_is_lost(make_pool: Callable[..., Pool], tmp_path: Path) -> None:
    pool = make_pool(meta=1, nodes=12, memory="128MiB", parities=2)
    (evidence := tmp_path / "evidence").mkdir()
    writer, reader = (Recorder(pool.address, f"client-{name}", evidence) for name in "ab")
    prompts = (keys for namespace, keys in map(prompt, itertools.count()) if namespace == "usual")
    saved: list[list[str]] = []
    ended = threading.Event()

    def write(count: int) -> None:
        for keys in itertools.islice(prompts, count):
            results = writer.publish("usual", keys, timeout=PATIENT_S)
            saved.append([key for key, result in zip(keys, results, strict=True) if result == "stored"])

    def read_all() -> None:
        for keys in filter(None, list(saved)):
            assert reader.restore("usual", keys, timeout=PATIENT_S) == len(keys), keys

    def read_until_the_end() -> None:
        while not ended.wait(0.05):
            read_all()

    def repairs() -> int:
        return pool.status()["meta"][0]["counters"]["repairs"]

    def await_repairs(since: int) -> None:
        wait_until(lambda: repairs() > since, "a repair")
        pool.wait_healthy()

    dice = random.Random(1)
    write(PROMPTS_A_ROUND)
    with ThreadPoolExecutor() as threads:
        reading = threads.submit(read_until_the_end)
        try:
            for _ in range(ROUNDS):
                writing, before = threads.submit(write, PROMPTS_A_ROUND), repairs()
                pool.kill(*(names := dice.sample(pool.names("node"), 2)))
                read_all()
                for name in names:
                    pool.restart(name)  # It comes back empty.
                writing.result()
                await_repairs(since=before)
        finally:
            ended.set()
        reading.result()
    read_all()

    keys = [key for key in keys_of(history.read(evidence)).values() if key.hits]
    assert len(keys) == sum(map(len, saved)) > ROUNDS * PROMPTS_A_ROUND
    for key in keys:
        assert not key.misses, key.name
        assert {write for _, write in key.hits} == key.puts.keys(), key.name
