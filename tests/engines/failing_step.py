"""Has the first worker run out of memory in a step, once the file that FAULT names says "a step fails". With
"a send fails", it has computed the step, and fails as it passes that on to the next stage."""

import os
from pathlib import Path

from vllm.distributed import GroupCoordinator, get_world_group
from vllm.model_executor.layers.attention import Attention


def _fail_once(owner: type, name: str, when: str) -> None:
    method = getattr(owner, name)

    def run_or_fail(self, *arguments, **options):
        if get_world_group().rank == 0 and (fault := Path(os.environ["FAULT"])).read_text() == when:
            fault.write_text("a step has failed")
            raise MemoryError
        return method(self, *arguments, **options)

    setattr(owner, name, run_or_fail)


_fail_once(Attention, "forward", "a step fails")
_fail_once(GroupCoordinator, "isend_tensor_dict", "a send fails")
