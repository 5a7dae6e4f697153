"""The connector, with faults in its loads. The file that FAULT names says which, and may change at any time.

some loads fail    of each four restores, one misses its last object on rank 0, and rank 1 cancels another
the fetch fails    rank 1 is first to fetch, and its call is cancelled
the fetch pauses   rank 1 is first to fetch, and its thread then sleeps
the rank pauses    likewise, but its whole process is stopped for a while
the rank dies      likewise, but its process is killed
"""

import itertools
import os
import signal
import subprocess
import time
from pathlib import Path

from kvtarn.engines._cache import Cache
from kvtarn.engines._shared_reads import Hit, SharedReads
from kvtarn.engines.vllm import KvtarnConnector

__all__ = ["KvtarnConnector"]
PAUSE_S = 2
_load_hits, _fetch = Cache.load_hits, SharedReads._fetch
_restores = itertools.count()


def _fault() -> str:
    return Path(os.environ["FAULT"]).read_text()


def _load_unreliably(self, keys, buffers, hits, readers):
    rank = self._shared._slots._rank if self._shared else 0
    if _fault().startswith("the ") and rank != 1:
        time.sleep(0.2)
    turn = (rank, next(_restores) % 4) if _fault() == "some loads fail" else None
    if turn == (0, 0):
        keys, hits = [*keys[:-1], b"evicted"], [*hits[:-1], Hit()]
    transfer = _load_hits(self, keys, buffers, hits, readers)
    if turn == (1, 2):
        transfer.call.cancel()
    return transfer


def _fetch_unreliably(self, read, now):
    before = len(read.fetches)
    _fetch(self, read, now)
    if self._slots._rank != 1 or len(read.fetches) == before or not (fault := _fault()).startswith("the "):
        return
    Path(os.environ["FAULT"]).write_text("struck")
    if fault == "the fetch fails":
        read.fetches[-1].call.cancel()
    elif fault == "the fetch pauses":
        time.sleep(PAUSE_S)
    elif fault == "the rank pauses":
        subprocess.run(f"kill -STOP {os.getpid()}; sleep {PAUSE_S}; kill -CONT {os.getpid()}", shell=True)
    else:
        os.kill(os.getpid(), signal.SIGKILL)


Cache.load_hits, SharedReads._fetch = _load_unreliably, _fetch_unreliably
