"""In a pool that turns over within one call, overlapping Puts of a key can both be stored, and rightly."""

import shutil
from concurrent.futures import ThreadPoolExecutor

import checker
import history
from harness import MIB, wait_until
from recorder import Recorder
from traffic import size_of

# Over three poolfuls.
KEYS = [key for number in range(3000) if MIB / 2 < size_of(key := f"key-{number}") < 2 * MIB]


def test_an_eviction_lies_between_any_two(make_pool, tmp_path):
    pool = make_pool(nodes=3, memory="32MiB", ssd="32MiB", meta_flag=["--log-level=debug"])
    (evidence := tmp_path / "evidence").mkdir()
    clients = [Recorder(pool.address, f"client-{name}", evidence) for name in "ab"]

    def publish(client: Recorder, keys: list[str]) -> None:
        client.publish("usual", keys, timeout=30)

    def seen_often() -> bool:
        with ThreadPoolExecutor() as threads:  # What one call stores first, the other stores last.
            list(threads.map(publish, clients, [KEYS, KEYS[::-1]]))
        for server in pool.servers("meta"):
            shutil.copy(server.dir / "log", evidence / f"{server.name}.log")
        violations, tally = checker.check(history.read(evidence))
        assert not [text for promise, text in violations if promise == "winners"]
        print(tally)
        return tally["overlapping Puts that were both stored: evicted in between"] >= 20

    wait_until(seen_often, "overlapping Puts to be both stored", 120)
