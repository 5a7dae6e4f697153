"""Takes back a step that built on the state of other weights.

1. A request is named, and gets state under that name: from the pool, or from any other cache.
2. The weights or its adapter are replaced. A worker may do that unasked, within the very step, if it has
   evicted the adapter and finds other files.
3. The request's first step runs, on the new weights and the old state.

Only the step's own report can rule that out. So the check comes after it, and before vLLM reads the tokens.
"""

import time
from collections.abc import Callable
from typing import Any

from vllm.v1.core.sched.output import SchedulerOutput
from vllm.v1.request import Request, RequestStatus

from kvtarn.engines._ledger import Ledger


def watch_first_steps(scheduler: Any, ledger: Ledger, hear: Callable[[Any], None]) -> None:
    """`hear` gets the connectors' output of each step, and must bring the ledger up to date with it."""
    read_output = scheduler.update_from_output

    def watched(step: SchedulerOutput, output: Any, *arguments: Any, **options: Any) -> Any:
        hear(output.kv_connector_output)
        for name in filter(ledger.is_misnamed, _begun_from_a_hit(step)):
            _start_again(scheduler, ledger, scheduler.requests[name])
        return read_output(step, output, *arguments, **options)

    scheduler.update_from_output = watched


def _begun_from_a_hit(step: SchedulerOutput) -> list[str]:
    cached = step.scheduled_cached_reqs
    begun = [new.req_id for new in step.scheduled_new_reqs if new.num_computed_tokens]
    if resumed := getattr(cached, "resumed_req_ids", None):  # vLLM 0.36 lists these as new.
        computed = zip(cached.req_ids, cached.num_computed_tokens, strict=True)
        begun += [name for name, tokens in computed if tokens and name in resumed]
    return begun


def _start_again(scheduler: Any, ledger: Ledger, request: Request) -> None:
    """Drops the tokens of the request's steps in flight, and has it computed from its first token."""
    request.skip_reading_prefix_cache, request.prefix_cache_hit_limit = True, 0  # For vLLM 0.32, and 0.36.
    if request.prefill_stats:
        request.prefill_stats.set(
            request.num_prompt_tokens, num_local_cached_tokens=0, num_external_cached_tokens=0
        )
    if request.num_stale_output_tokens:  # vLLM has preempted it since. Its next first step is checked too.
        request.drop_stale_output = True
        return
    assert request.status == RequestStatus.RUNNING
    scheduler.running.remove(request)
    scheduler._preempt_request(request, time.monotonic(), drop_stale_output=True)
    # vLLM 0.32 does not expect a request of one step to resume in the next.
    getattr(scheduler, "prev_step_scheduled_req_ids", set()).discard(request.request_id)
    ledger.leave(request.request_id)
