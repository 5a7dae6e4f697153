"""Has saves and loads let go of their blocks before vLLM empties its cache, as it does to sleep.

vLLM refuses to empty it while a block is held, and the scheduler hears that a save has let go only with a
later step. An engine that runs in its caller's process takes no step after its last answer. vLLM tells a
connector of a reset only after it has refused, so its own method is wrapped, to ask the workers outright.
"""

import contextlib
import functools
from collections.abc import Iterator
from typing import Any

from vllm.v1.engine.core import EngineCore
from vllm.v1.request import Request, RequestStatus

from kvtarn.engines.vllm._combined import ours_in


@functools.cache
def watch_resets() -> None:
    """In the scheduler's process."""
    reset = EngineCore.reset_prefix_cache

    @functools.wraps(reset)
    def watched(
        core: EngineCore, reset_running_requests: bool = False, reset_connector: bool = False
    ) -> bool:
        scheduler = core.scheduler
        if (connector := ours_in(scheduler.connector)) is None:
            return reset(core, reset_running_requests, reset_connector)
        if connector.has_pending_push_work():
            connector.free_blocks_of_saves()
        for name in connector.end_loads() if reset_running_requests else ():
            _discard_load(core, scheduler.requests[name])
        if not (scheduler.deferred_frees or (scheduler.defer_block_free and reset_running_requests)):
            return reset(core, reset_running_requests, reset_connector)
        connector.wait_for_steps()
        with _freeing_at_once(scheduler):
            return reset(core, reset_running_requests, reset_connector)

    EngineCore.reset_prefix_cache = watched


@contextlib.contextmanager
def _freeing_at_once(scheduler: Any) -> Iterator[None]:
    """For when every queued step has run. Beside a connector, vLLM keeps a freed block until it has read the
    output of the steps that may write to it, lest a load come first. It reads none during a reset."""
    processed = scheduler.processed_step_seq
    # A step without tokens has no number, and its blocks wait for the next.
    scheduler.processed_step_seq = scheduler.sched_step_seq + 1
    try:
        scheduler._drain_deferred_frees()
        yield
    finally:
        scheduler.processed_step_seq = processed


def _discard_load(core: EngineCore, request: Request) -> None:
    """vLLM preempts only running requests, and a paused scheduler never runs this one. So it is left as after
    a load that failed altogether, and will be computed."""
    scheduler = core.scheduler
    # A failure is reported by its blocks. If vLLM read of one later, it would wind back their next owner.
    for step, *_ in core.batch_queue or ():
        if (output := step.result()) and (unread := output.kv_connector_output):
            unread.invalid_block_ids.difference_update(
                *scheduler.kv_cache_manager.get_block_ids(request.request_id)
            )
    scheduler.kv_cache_manager.free(request)
    request.num_computed_tokens = 0
    # Otherwise it was aborted, or vLLM has taken it up already and then found no room for it in a step.
    if request.status == RequestStatus.WAITING_FOR_REMOTE_KVS:
        scheduler.failed_recving_kv_req_ids.add(request.request_id)
