"""The connector, with faults in its loads for as long as the file that FAULT names says "some loads fail".

Of each four restores, one then misses its last object on the first rank, and the last rank cancels another.
"""

import itertools
import os
from pathlib import Path

from kvtarn.engines._cache import Cache
from kvtarn.engines.vllm import KvtarnConnector
from vllm.distributed import get_tp_group

__all__ = ["KvtarnConnector"]
_load = Cache.load
_restores = itertools.count()


def _load_unreliably(self, keys, buffers):
    turn = next(_restores) % 4 if Path(os.environ["FAULT"]).read_text() == "some loads fail" else None
    if turn == 0 and get_tp_group().is_first_rank:
        keys = [*keys[:-1], b"evicted"]
    transfer = _load(self, keys, buffers)
    if turn == 2 and get_tp_group().is_last_rank:
        transfer.call.cancel()
    return transfer


Cache.load = _load_unreliably
