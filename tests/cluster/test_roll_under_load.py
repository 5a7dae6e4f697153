"""docs/upgrades.md: within one protocol, servers restart in any order while engines use the pool."""

import contextlib
import os
import random
import subprocess
import sys
from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from harness import Pool, wait_until
from harness.program import TREE

CALLS_BETWEEN_RESTARTS = 30


class Engine:
    def __init__(self, pool: Pool, folder: Path, name: str) -> None:
        self._calls = folder / f"{name}.calls"
        self._calls.touch()
        self._errors = folder / f"{name}.errors"
        paths = f"{TREE / 'tests'}:{os.environ.get('PYTHONPATH', '')}"
        with open(self._errors, "w") as errors:
            self.process = subprocess.Popen(
                [sys.executable, Path(__file__).with_name("engine.py"), pool.address, folder, name],
                env=os.environ | {"PYTHONPATH": paths, "TOKEN": pool.token("--write=tenant/*")},
                stdin=subprocess.PIPE,
                stderr=errors,
            )

    def calls(self) -> str:
        assert not self.process.poll(), f"{self._errors.stem}: {self._errors.read_text()}"
        return self._calls.read_text()

    def await_more_calls(self) -> None:
        before = len(self.calls())
        wait_until(lambda: "p" in self.calls()[before + CALLS_BETWEEN_RESTARTS :], "the load to go on")

    def finish(self) -> str:
        """It restores all that any engine has saved before it exits."""
        self.process.communicate(timeout=300)
        return self.calls()


@contextlib.contextmanager
def two_engines(pool: Pool, folder: Path) -> Iterator[list[Engine]]:
    engines = [Engine(pool, folder, name) for name in ("one", "other")]
    try:
        yield engines
        for engine in engines:
            print(f"An engine's calls, none failed: {dict(Counter(engine.finish()))}")
    finally:
        for engine in engines:
            engine.process.kill()
            engine.process.wait()


@pytest.mark.parametrize("order", ["metadata first", "nodes first", "shuffled"])
def test_two_rolls_fail_no_call(make_pool: Callable[..., Pool], tmp_path: Path, order: str) -> None:
    pool = make_pool(token="the-pool's-own-token", nodes=6, memory="128MiB", ssd="512MiB")
    names = pool.names("meta") + pool.names("node")
    with two_engines(pool, tmp_path) as engines:
        for has_quota in (False, True):
            if has_quota:
                pool.run("quota", "tenant/*", "100GiB")
            shuffled = random.sample(names, len(names))
            for name in {"metadata first": names, "nodes first": names[::-1], "shuffled": shuffled}[order]:
                for engine in engines:
                    engine.await_more_calls()
                print(f"{name} restarts")
                pool.restart(name)
                pool.wait_healthy()
        for engine in engines:
            engine.await_more_calls()
