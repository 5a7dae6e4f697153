"""The connector, with faults in its loads. The file that FAULT names says which, and may change at any time.

some loads fail   of each four restores, the first rank misses the end of one, and the last cancels another
loads wait        the next restore writes "a load waits" there, and begins once that has been changed
a step fails      see failing_step.py, and likewise "a send fails"
"""

import itertools
import os
import time
from pathlib import Path

import failing_step  # noqa: F401
from kvtarn.engines._cache import Cache
from kvtarn.engines.vllm import KvtarnConnector
from vllm.distributed import get_tp_group

__all__ = ["KvtarnConnector"]
_load = Cache.load
_restores = itertools.count()


def _load_unreliably(self, keys, buffers, **options):
    if (fault := Path(os.environ["FAULT"])).read_text() == "loads wait":
        fault.write_text("a load waits")
        while fault.read_text() == "a load waits":
            time.sleep(0.01)
    turn = next(_restores) % 4 if fault.read_text() == "some loads fail" else None
    if turn == 0 and get_tp_group().is_first_rank:
        keys = [*keys[:-1], b"evicted"]
    transfer = _load(self, keys, buffers, **options)
    if turn == 2 and get_tp_group().is_last_rank:
        transfer.call.cancel()
    return transfer


Cache.load = _load_unreliably
