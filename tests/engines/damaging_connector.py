"""The connector, but saving nonsense for the group whose number is in the file that DAMAGED_GROUP names."""

import os
from pathlib import Path

from kvtarn.engines._paged import Ring
from kvtarn.engines.vllm import KvtarnConnector

__all__ = ["KvtarnConnector"]
_fill = Ring.fill


def _fill_badly(self, slot, chunk):
    _fill(self, slot, chunk)
    if Path(os.environ["DAMAGED_GROUP"]).read_text() == str(chunk.group):
        for one in self.objects(chunk, slot):
            one[:] = b"\x40" * len(one)  # About 3, as a float of any width.


Ring.fill = _fill_badly
