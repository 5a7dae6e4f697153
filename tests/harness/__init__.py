"""Real pools for tests: every server is a process, started by `kvtarn up`.

KVTARN_TEST_BINARY names the program under test, so any build can be tested, a sanitizer's included.
tests/conftest.py gives every suite the fixtures `make_pool` and `pool`.
"""

from harness.outages import all_paused, all_stopped
from harness.payload import KIB, MIB, missing, payload, save
from harness.pool import PATIENCE_S, Pool, Server
from harness.program import (
    BINARY,
    SANITIZED,
    free_address,
    is_running,
    pause,
    peak_memory,
    raise_file_limit,
    repeatedly,
    run,
    start,
    turn_near_copies_off,
    wait_until,
)
from harness.valve import Valve
from harness.web import fetch, scrape

__all__ = [
    "BINARY",
    "KIB",
    "MIB",
    "PATIENCE_S",
    "SANITIZED",
    "Pool",
    "Server",
    "Valve",
    "all_paused",
    "all_stopped",
    "fetch",
    "free_address",
    "is_running",
    "missing",
    "pause",
    "payload",
    "peak_memory",
    "raise_file_limit",
    "repeatedly",
    "run",
    "save",
    "scrape",
    "start",
    "turn_near_copies_off",
    "wait_until",
]
