"""The connector, but saving nonsense for the group whose number is in the file that DAMAGED_GROUP names."""

import os
from pathlib import Path

from kvtarn.engines._paged import BlockGroup
from kvtarn.engines.vllm import KvtarnConnector

__all__ = ["KvtarnConnector"]
_gather = BlockGroup.gather


def _gather_badly(self, chunk, into):
    _gather(self, chunk, into)
    if Path(os.environ["DAMAGED_GROUP"]).read_text() == str(chunk.group):
        into.fill_(0x40)  # About 3, as a float of any width.


BlockGroup.gather = _gather_badly
