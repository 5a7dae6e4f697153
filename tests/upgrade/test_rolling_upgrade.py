"""docs/upgrades.md: a pool goes from the last release to this code and back, while both clients use it."""

import contextlib
import json
import os
import random
import subprocess
import sys
from collections import Counter
from pathlib import Path

import pytest
from harness import Pool, wait_until
from releases import NEW, OLD, Release

CALLS_BETWEEN_RESTARTS = 30


class Engine:
    def __init__(self, pool: Pool, release: Release, folder: Path, name: str) -> None:
        self._calls = folder / f"{name}.calls"
        self._calls.touch()
        self._errors = folder / f"{name}.errors"
        paths = f"{release.python_path}:{NEW.tree / 'tests'}"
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
def engines_of_both_releases(pool: Pool, folder: Path):
    engines = [Engine(pool, OLD, folder, "old"), Engine(pool, NEW, folder, "new")]
    try:
        yield engines
        for name, engine in zip(("old", "new"), engines, strict=True):
            print(f"The {name} client's calls, none failed: {dict(Counter(engine.finish()))}")
    finally:
        for engine in engines:
            engine.process.kill()
            engine.process.wait()


def replace(pool: Pool, name: str, release: Release) -> None:
    """`kvtarn restart` starts the server from its own program."""
    release.run("restart", name, "--dir", pool.dir)
    assert Path(f"/proc/{pool[name].pid}/exe").resolve() == release.program
    pool.wait_healthy()


def start_pool(make_pool, release: Release) -> Pool:
    flags = {"token": "the-pool's-own-token", "nodes": 6, "memory": "128MiB", "ssd": "512MiB"}
    pool = make_pool(up=False, **flags)
    release.run("up", "--detach", "--dir", pool.dir, *(f"--{name}={value}" for name, value in flags.items()))
    return pool


def use_what_is_new(pool: Pool) -> None:
    """So that messages and settings which the last release does not know are about during the rollback."""
    NEW.run("quota", "tenant/*", "100GiB", "--dir", pool.dir)


@pytest.mark.parametrize(
    ("order", "start"),
    [("metadata first", "old"), ("nodes first", "old"), ("shuffled", "old"), ("shuffled", "new")],
)
def test_an_upgrade_and_a_rollback_fail_no_call(make_pool, tmp_path, order, start):
    first, second = (OLD, NEW) if start == "old" else (NEW, OLD)
    pool = start_pool(make_pool, first)
    names = pool.names("meta") + pool.names("node")
    with engines_of_both_releases(pool, tmp_path) as engines:
        for release in (second, first):
            if release is OLD:
                use_what_is_new(pool)
            shuffled = random.sample(names, len(names))
            for name in {"metadata first": names, "nodes first": names[::-1], "shuffled": shuffled}[order]:
                for engine in engines:
                    engine.await_more_calls()
                print(f"{name} goes to {release.program}")
                replace(pool, name, release)
                assert json.loads(OLD.run("status", "--json", "--dir", pool.dir).stdout)["shards"] > 0
        for engine in engines:
            engine.await_more_calls()
