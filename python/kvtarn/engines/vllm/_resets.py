"""Has the saves let go of their blocks before vLLM empties its cache, as it does to sleep.

vLLM refuses to empty it while a block is held, and the scheduler hears that a save has let go only with a
later step. An engine that runs in its caller's process takes no step after its last answer. vLLM tells a
connector of a reset only after it has refused, so its own method is wrapped, to ask the workers outright.
"""

import functools
from typing import Any

from vllm.distributed.kv_transfer import get_kv_transfer_group
from vllm.v1.engine.core import EngineCore

from kvtarn.engines.vllm._combined import ours_in


@functools.cache
def watch_resets() -> None:
    """In the scheduler's process."""
    reset = EngineCore.reset_prefix_cache

    @functools.wraps(reset)
    def watched(core: EngineCore, *arguments: Any, **options: Any) -> bool:
        connector = ours_in(core.scheduler.connector)
        if connector is not None and connector.has_pending_push_work():
            connector.free_blocks_of_saves(before=min(core.model_executor.collective_rpc(_let_go)))
        return reset(core, *arguments, **options)

    EngineCore.reset_prefix_cache = watched


def _let_go(_worker: Any) -> int:
    return ours_in(get_kv_transfer_group()).let_go_of_blocks()
