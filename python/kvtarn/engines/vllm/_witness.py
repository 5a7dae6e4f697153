"""In the scheduler: tells others what became of each request, in the log, a trace and KV events."""

import logging
from dataclasses import dataclass, field
from typing import Any

from vllm.v1.request import Request

from kvtarn.engines._accounts import Account
from kvtarn.engines._cache import Cache
from kvtarn.engines._parts import Keeps, Layout
from kvtarn.engines._trace import Trace
from kvtarn.engines.vllm._events import Events
from kvtarn.engines.vllm._plan import Report, Share
from kvtarn.engines.vllm._settings import VllmSettings
from kvtarn.engines.vllm._visit import Visit

# Below vLLM's own logger, whose level and handlers it thus has.
_log = logging.getLogger("vllm.kvtarn.requests")


@dataclass
class _Case:
    visit: Visit | None  # Its first that was admitted. None if it must not use the pool.
    accounts: list[Account] = field(default_factory=list)  # Of that visit's load, by each worker.


class Witness:
    def __init__(
        self, settings: VllmSettings, scheduler: Any, cache: Cache, layout: Layout, shares: list[Share]
    ) -> None:
        self._layout = layout
        self._cases: dict[str, _Case] = {}
        full = layout.keeping(Keeps.ALL)
        groups = full or layout.keeping(Keeps.WINDOW, Keeps.STATE)
        self._group = groups[0]
        self._trace = self._events = None
        if settings.trace_file is not None:
            self._trace = Trace(settings.trace_file, cache.namespace, _chunk_bytes(layout, groups, shares))
        if scheduler.kv_cache_manager.block_pool.enable_kv_cache_events and full:
            # A save may wait for room for one timeout, and then take another.
            self._events = Events(scheduler, cache, layout, self._group, 2 * settings.timeout)

    def arrive(self, request: Request, visit: Visit | None) -> None:
        self._cases[request.request_id] = _Case(visit)
        if self._trace and visit and visit.chunks:
            self._trace.record(self._keys(visit, visit.chunks))

    def admit(self, visit: Visit | None) -> None:
        case = visit and self._cases.get(visit.request.request_id)
        if case and not (case.visit and case.visit.admitted):
            case.visit = visit

    def hear(self, report: Report) -> None:
        for name, account in report.accounts:
            if (case := self._cases.get(name)) and case.visit and not case.visit.is_over():
                case.accounts.append(account)

    def finish(self, request: Request) -> None:
        if (case := self._cases.pop(request.request_id, None)) is None:
            return
        visit = case.visit
        if _log.isEnabledFor(logging.INFO) and (
            visit.chunks if visit else request.num_prompt_tokens >= self._layout.chunk_tokens
        ):
            _log.info(
                "kvtarn: request %s: prompt of %d tokens, %s",
                request.request_id,
                request.num_prompt_tokens,
                _explain(case),
            )
        if self._events and visit and visit.names.are_current():
            self._events.watch(request, self._keys(visit, max(visit.chunks, visit.next_save)))

    def close(self) -> None:
        for each in (self._trace, self._events):
            if each is not None:
                each.close()

    def _keys(self, visit: Visit, chunks: int) -> list[bytes]:
        """Of each chunk, an object of the first rank, which is on the scheduler's host."""
        return [visit.names.keys(self._layout.whole(self._group, chunk))[0] for chunk in range(chunks)]


def _explain(case: _Case) -> str:
    if (visit := case.visit) is None:
        return "bypassed"
    if not visit.admitted:
        return "ended before it ran"
    if not visit.is_answered:
        return "not looked up"
    more = max(0, visit.hit_tokens - visit.local_tokens)
    hit = f"{visit.local_tokens} in vLLM's cache, {more} more in the pool"
    ending = "" if visit.outcome == "whole" else f", stopped by {visit.outcome}"
    parts = [hit + ending, f"lookup {1e3 * visit.lookup_s:.1f} ms"]
    if case.accounts:
        # The request waited for every worker, and one that failed decides what was recomputed.
        parts.append(str(max(case.accounts, key=lambda one: (one.outcome != "whole", one.seconds))))
    elif visit.declined:
        parts.append("not loaded, since recomputing looked faster")
    elif more > 0:
        parts.append("ended during its load" if visit.loaded else "not loaded by this connector")
    return "; ".join(parts)


def _chunk_bytes(layout: Layout, groups: list[int], shares: list[Share]) -> int:
    """Of all workers. What several of them hold is stored once."""
    total = 0
    for group in groups:
        by_tags = {tuple(share.tags[group]): share.block_bytes[group] for share in shares}
        total += sum(by_tags.values()) * layout.chunk_tokens // layout.groups[group].block_tokens
    return total
