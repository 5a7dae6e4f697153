"""Gives each test a stored pool of its own."""

import contextlib
import shutil
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from stored_pool import Load, StoredPool

LOG_LINES_SHOWN = 25


@pytest.fixture
def load(tmp_path: Path) -> Iterator[Load]:
    """StoredPool.load, less the folder. A server that dies by itself fails the test."""
    with contextlib.ExitStack() as cleanup:

        def load_one(name: str, **options: Any) -> StoredPool:
            pool = StoredPool.load(name, tmp_path, **options)
            cleanup.callback(pool.fleet.close)
            return pool

        cleanup.callback(shutil.rmtree, tmp_path)
        yield load_one
        for log in sorted(tmp_path.glob("*-*.log")):  # pytest shows this only for a test that failed.
            print(f"--- {log.name}", *log.read_text().splitlines()[-LOG_LINES_SHOWN:], sep="\n")
