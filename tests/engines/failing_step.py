"""Has the first worker run out of memory in a step, once the file that FAULT names says "a step fails"."""

import os
from pathlib import Path

from vllm.distributed import get_world_group
from vllm.model_executor.layers.attention import Attention

_forward = Attention.forward


def _forward_or_fail(self, *arguments, **options):
    if get_world_group().rank == 0 and (fault := Path(os.environ["FAULT"])).read_text() == "a step fails":
        fault.write_text("a step has failed")
        raise MemoryError
    return _forward(self, *arguments, **options)


Attention.forward = _forward_or_fail
