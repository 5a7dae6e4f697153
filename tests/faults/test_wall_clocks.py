"""One metadata server's wall clock is wrong. No object may be read beyond its age, or miss before it."""

import itertools
import os
import random
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

from harness import Pool, repeatedly

AGE_S = 20
EARLY_S = 0.5  # The calendar may gain a quarter of a second from a clock that is nearly right.


def test_one_wrong_clock_neither_prolongs_nor_cuts_an_age(
    make_pool: Callable[..., Pool], tmp_path: Path
) -> None:
    library = tmp_path / "wrong_clock.so"
    source = Path(__file__).with_name("wrong_clock.cc")
    subprocess.run(["c++", "-std=c++20", "-shared", "-fPIC", "-o", library, source], check=True)
    pool = make_pool(meta=3, nodes=4, near_copies=True)
    pool.run("max-age", "*", f"{AGE_S}s")
    writer, reader = pool.client(timeout=2), pool.client(timeout=2)
    numbers, dice = itertools.count(), random.Random(1)
    puts: list[tuple[str, float, float]] = []
    hits: list[float] = []  # The least that the object's age can have been.
    misses: list[float] = []  # The most.

    def put() -> None:
        key, before = f"key-{next(numbers)}", time.monotonic()
        call = writer.start_publish([key], [key.encode()])
        after = time.monotonic()
        if call.result()[0].value == "stored":
            puts.append((key, before, after))
        time.sleep(0.02)

    def probe() -> None:
        key, before, after = dice.choice(puts)
        asked = time.monotonic()
        result = reader.restore([key], [bytearray(len(key))])
        if result.count == 1:
            hits.append(asked - after)
        elif result.stopped_by == "miss":
            misses.append(time.monotonic() - before)
        time.sleep(0.005)

    put()
    assert puts
    wrong, *others = pool.names("meta")
    with repeatedly(put, probe):
        for wrong_by_s, paused in (3600, others), (-3600, []), (-12, others):
            time.sleep(3)
            clock = {"LD_PRELOAD": str(library), "WRONG_BY_S": str(wrong_by_s)}
            clock["ASAN_OPTIONS"] = f"verify_asan_link_order=0:{os.environ.get('ASAN_OPTIONS', '')}"
            pool.kill(wrong)
            with pool.paused(*paused):
                pool.start("restart", wrong, env=clock)
                time.sleep(10)
            pool.wait_healthy()
    assert AGE_S - 2 < max(hits) < AGE_S
    assert AGE_S - EARLY_S < min(misses) < AGE_S + 2
