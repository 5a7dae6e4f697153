"""Has a queued request begin its restore only when SGLang's host memory has room for it.

SGLang begins every restore as its request arrives. In a burst it then declines some, cuts others short, and
evicts what it has restored to make room for later ones. All of those are computed.

Ranks must begin the same restores in the same order. So this goes only by what they agree on, and decides
only at the points at which SGLang itself begins one.
"""

import functools
import weakref
from typing import Any

from sglang.srt.disaggregation.utils import DisaggregationMode
from sglang.srt.managers.scheduler import Scheduler
from sglang.srt.mem_cache.unified_radix_cache import UnifiedRadixCache

# For each tree, the handles of the requests that have yet to ask the pool.
_held: weakref.WeakKeyDictionary[Any, set[Any]] = weakref.WeakKeyDictionary()


@functools.cache
def watch_queue() -> None:
    prefetch, retry = Scheduler._prefetch_kvcache, Scheduler._process_storage_prefetch_retries
    is_ready = UnifiedRadixCache.check_prefetch_progress

    @functools.wraps(prefetch)
    def hold(scheduler: Any, request: Any, *arguments: Any, **options: Any) -> Any:
        if request.storage_prefetch_retry_attempts > 0 or not _takes_turns(scheduler, request):
            return prefetch(scheduler, request, *arguments, **options)
        _held.setdefault(scheduler.tree_cache, set()).add(request.cache_request_handle)
        return None

    @functools.wraps(retry)
    def release_and_retry(scheduler: Any) -> None:
        if held := _held.get(tree := scheduler.tree_cache):
            held &= {request.cache_request_handle for request in scheduler.waiting_queue}
            room, tokens = _room(scheduler), 0
            for place, request in enumerate(scheduler.waiting_queue):
                tokens += len(request.origin_input_ids)
                is_full = tree.ongoing_prefetch and tree.cache_controller.prefetch_rate_limited()
                if is_full or (tokens > room and place > 0):
                    break
                if request.cache_request_handle in held:
                    held.remove(request.cache_request_handle)
                    prefetch(scheduler, request)
        retry(scheduler)

    @functools.wraps(is_ready)
    def is_released_and_ready(tree: Any, handle: Any) -> bool:
        return handle not in _held.get(tree, ()) and bool(is_ready(tree, handle))

    Scheduler._prefetch_kvcache = hold
    Scheduler._process_storage_prefetch_retries = release_and_retry
    UnifiedRadixCache.check_prefetch_progress = is_released_and_ready


def _takes_turns(scheduler: Any, request: Any) -> bool:
    """A buffer has turns of its own, and best_effort waits for no restore. A pipeline and a prefill server
    begin theirs before a request is in this queue. SGLang restores no prompt that is under its threshold."""
    tree = scheduler.tree_cache
    return (
        scheduler.enable_hicache_storage
        and isinstance(tree, UnifiedRadixCache)
        and tree.buffer_pipeline is None
        and tree.prefetch_stop_policy != "best_effort"
        and len(request.origin_input_ids) >= tree.prefetch_threshold
        and tree.pp_size == 1
        and scheduler.disaggregation_mode == DisaggregationMode.NULL
    )


def _room(scheduler: Any) -> int:
    """In tokens. SGLang lets restores have half of its host memory, and cannot evict from there what the
    device also holds. Some room is always counted, or a batch could have only one new request."""
    half = scheduler.tree_cache.cache_controller.prefetch_capacity_limit
    return int(min(half, max(2 * half - scheduler.max_total_num_tokens, half // 4)))
