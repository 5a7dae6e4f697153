"""The scheduler's half: follows each request, decides what to load, and makes each step's plan."""

import time

from vllm.config import KVTransferConfig
from vllm.v1.core.sched.output import SchedulerOutput
from vllm.v1.request import Request, RequestStatus

from kvtarn.engines._cache import Cache, log
from kvtarn.engines._metrics import Tally
from kvtarn.engines._paged import Chunk
from kvtarn.engines._parts import Keeps, Layout, Part
from kvtarn.engines._search import GRACE_S, Search
from kvtarn.engines.vllm._costs import Costs
from kvtarn.engines.vllm._names import Namer, Names
from kvtarn.engines.vllm._plan import Plan, PlannedLoad, Prefill, Report, Share
from kvtarn.engines.vllm._reuse import evict_false_states, takes_remote_state
from kvtarn.engines.vllm._saves import Saves
from kvtarn.engines.vllm._settings import VllmSettings
from kvtarn.engines.vllm._visit import Visit

# While hits are recomputed because the pool is slow, a few chunks are read now and then to see if it still
# is.
_PROBE_INTERVAL_S = 2.0
_PROBE_CHUNKS = 4
# A request that waits for the pool misses a step, which on a GPU takes about this long. It does not wait for
# a tail that would save less.
_STEP_S = 0.01


class Planner:
    def __init__(
        self,
        settings: VllmSettings,
        role: KVTransferConfig,
        cache: Cache,
        tally: Tally,
        layout: Layout,
        shares: list[Share],
        namer: Namer,
        saves: Saves,
    ) -> None:
        self._settings, self._cache, self._tally = settings, cache, tally
        self._layout, self._namer, self._saves, self._block_pool = layout, namer, saves, saves.block_pool
        self._block_bytes = list(map(max, zip(*(share.block_bytes for share in shares), strict=True)))
        self._may_load: bool = role.is_kv_consumer
        self._may_save: bool = role.is_kv_producer
        # A hit needs a recurrent state at its end, and none from inside an answer is known to be right.
        self._saves_answers = settings.save_answers and not layout.keeping(Keeps.STATE)

        self._costs = Costs()
        self._next_probe = 0.0
        self._unmarked: list[Request] = []
        self._requests: dict[str, Request] = {}
        self._visits: dict[str, Visit] = {}  # Of those that may use the pool.
        self._new_loads: list[PlannedLoad] = []
        self._loading: dict[str, int] = {}  # Each load's bytes.
        self._wait_until: float | None = None  # For all the lookups of the step that is being scheduled.
        self._lacks_room = False  # For a running request, in that step.

    def visit(self, request: Request) -> Visit | None:
        """The first call starts the lookup, and must come before vLLM looks in its own cache."""
        name = request.request_id
        if name not in self._requests:
            self._requests[name] = request
            if names := self._namer.names_of(request):
                self._visits[name] = self._begin(request, names)
            elif request.num_prompt_tokens >= self._layout.chunk_tokens:
                self._tally.add("lookups", "bypassed")
        elif name in self._visits and self._visits[name].is_over():
            self._visits[name] = self._begin(request, self._visits[name].names)
        return self._visits.get(name)

    def _begin(self, request: Request, names: Names) -> Visit:
        """Chunks that the engine has itself are asked for too, to keep a prompt's head warm in the pool."""
        tokens = names.name_up_to(request.num_tokens if self._saves_answers else request.num_prompt_tokens)
        if chunks := tokens // self._layout.chunk_tokens:
            log.debug(
                "kvtarn: the first key of request %s is %s", request.request_id, names.prefix(1)[0].hex()
            )
        last = min(chunks, self._longest_hit(request) // self._layout.chunk_tokens)
        search = Search(self._cache, self._layout, names.keys, tokens, last)
        stay = request.num_preemptions, request.num_prompt_tokens
        # A server that only prefills has another waiting for it.
        is_prompt_all = not self._saves_answers or self._settings.wait_for_saves or request.max_tokens == 1
        return Visit(
            request, names, *stay, chunks, search, self._saves_answers, owes_prompts_tail=is_prompt_all
        )

    def forget(self, request: Request) -> None:
        """It has finished, and still has its blocks."""
        self._requests.pop(request.request_id, None)
        self._namer.ledger.leave(request.request_id)
        visit = self._visits.pop(request.request_id, None)
        if self._may_save and visit is not None and not visit.is_over():
            self._saves.save_rest(visit)

    # Loads.

    def may_load(self, request: Request) -> bool:
        visit = self.visit(request)
        return self._may_load and visit is not None and visit.chunks > 0 and not visit.admitted

    def tokens_to_load(self, request: Request, local_tokens: int) -> int | None:
        """How many tokens after the engine's own hit to load, or None while the request must wait."""
        visit = self.visit(request)
        # If it has been admitted, its load failed. Another "hit" could have the scheduler retry for ever.
        if visit is not None and visit.admitted:
            if not self._must_give_way(visit):
                return 0
            self._unmark(request)
            return None
        if visit is None or not visit.names.are_current():
            return 0
        visit.local_tokens = local_tokens
        if not self._is_answered(visit):
            return None
        visit.hit_tokens = self._find_hit(visit)
        has_hit = visit.hit_tokens > local_tokens and self._may_load
        visit.declined = has_hit and not self._load_beats_recomputing(visit)
        return visit.hit_tokens - local_tokens if has_hit and not visit.declined else 0

    def _must_give_way(self, visit: Visit) -> bool:
        """Whether a request whose load has failed lets those behind it go first.

        Computing it may take more blocks than its load had. vLLM stops at a request that finds no room, and
        those behind it keep their loads' blocks until it reaches them. If nothing runs, none would come free.
        """
        found_no_room, visit.was_retried = visit.was_retried, True
        is_running = (request.status == RequestStatus.RUNNING for request in self._requests.values())
        return found_no_room and not any(is_running) and bool(self.loaded_and_waiting())

    def _unmark(self, request: Request) -> None:
        """vLLM 0.36 ignores the answer for a request with this mark, so it lacks that for one step."""
        if getattr(request, "has_failed_kv_load", False):
            request.has_failed_kv_load = False
            self._unmarked.append(request)

    def admit(self, request: Request, blocks: tuple[list[int], ...], tokens_to_load: int) -> None:
        """The scheduler has given the request its blocks. After a load, it says so a second time."""
        if (visit := self.visit(request)) is None:
            return
        if visit.admitted:
            if visit.loaded and request.num_computed_tokens < visit.hit_tokens:
                # The load failed, perhaps for a part that was evicted. It is worth saving again.
                reached = request.num_computed_tokens // self._layout.chunk_tokens
                visit.in_pool = {part for part in visit.in_pool if part.chunk < reached}
            return
        visit.admitted, visit.loaded, visit.in_pool = True, tokens_to_load > 0, visit.search.found
        if visit.chunks > 0 and visit.is_answered:
            self._tally.add("lookups", "slower" if visit.declined else visit.outcome)
        unread = visit.local_tokens // self._layout.chunk_tokens if tokens_to_load > 0 else visit.chunks
        visit.search.keep_warm(unread)
        if tokens_to_load > 0:
            self._load(visit, blocks, visit.local_tokens + tokens_to_load)
        elif (
            visit.declined
            and visit.hit_chunks > visit.local_tokens // self._layout.chunk_tokens
            and time.monotonic() >= self._next_probe
        ):
            self._probe(visit)

    def _load(self, visit: Visit, blocks: tuple[list[int], ...], hit_tokens: int) -> None:
        # The scheduler may take less than was offered, which only a model that keeps every token survives.
        assert hit_tokens == visit.hit_tokens or not self._layout.has_checkpoints
        assert hit_tokens % self._layout.block_tokens == 0
        visit.hit_tokens = hit_tokens
        parts, name = self._parts_to_load(visit), visit.request.request_id
        self._loading[name] = self._size_of(parts)
        chunks = [self._chunk_to_load(visit, part, blocks[part.group]) for part in parts]
        self._new_loads.append(PlannedLoad(name, chunks, self._recompute_s(visit)))

    def _probe(self, visit: Visit) -> None:
        self._next_probe = time.monotonic() + _PROBE_INTERVAL_S
        parts = self._parts_to_load(visit)
        chunks = [visit.chunk(part, []) for part in parts[:_PROBE_CHUNKS]]
        # It too is given up if it falls behind, so that it does not take a slow link from lookups.
        recompute_s = self._costs.compute_s(visit.local_tokens, visit.hit_tokens) or 0
        self._new_loads.append(PlannedLoad(None, chunks, recompute_s * len(chunks) / len(parts)))

    def _is_answered(self, visit: Visit) -> bool:
        now = time.monotonic()
        visit.waited_from, self._wait_until = visit.waited_from or now, self._wait_until or now + GRACE_S
        awaits_tail = self._is_worth_a_step(
            visit.local_tokens, visit.local_tokens + self._layout.chunk_tokens
        )
        if not visit.search.is_answered(visit.local_tokens, self._wait_until, awaits_tail=awaits_tail):
            return False
        may_wait = self._may_load and not takes_remote_state(visit.request)
        if may_wait and visit.search.awaits_saves(visit.local_tokens, self._worth_waiting_s):
            return False
        if visit.chunks > 0 and not visit.is_answered:
            visit.lookup_s = time.monotonic() - visit.waited_from
            self._tally.add("wait_seconds", "lookup", visit.lookup_s)
        visit.is_answered = True
        return True

    def _is_worth_a_step(self, first_token: int, end_token: int) -> bool:
        compute_s = self._costs.compute_s(first_token, end_token)
        return self._settings.always_load or compute_s is None or compute_s > _STEP_S

    def _worth_waiting_s(self, first: int, end: int) -> float:
        """The time that loading these chunks would save over computing them, up to half of the timeout."""
        layout, longest_s = self._layout, self._settings.timeout / 2
        compute_s = self._costs.compute_s(first * layout.chunk_tokens, end * layout.chunk_tokens)
        if compute_s is None or self._settings.always_load:
            return longest_s
        size = self._size_of(self._parts_after(first * layout.chunk_tokens, end))
        return min(longest_s, compute_s - (self._costs.load_s(size) or 0))

    def _longest_hit(self, request: Request) -> int:
        """The last token must be computed, for its logits."""
        return int(request.num_tokens - 1) // self._layout.block_tokens * self._layout.block_tokens

    def _find_hit(self, visit: Visit) -> int:
        """The last token from which every group could go on, with what the engine and the pool have."""
        search, request, chunk_tokens = visit.search, visit.request, self._layout.chunk_tokens
        end, shared = search.reach(visit.local_tokens)
        visit.outcome, limit = search.trouble or "miss", self._longest_hit(request)
        if shared > end and self._layout.keeping(Keeps.ALL):
            visit.junction, visit.outcome = shared, "no_checkpoint"
            # Has the scheduler end a step there, and offer the recurrent state.
            request.shared_prefix_boundary = max(request.shared_prefix_boundary, shared * chunk_tokens)
        if end >= min(visit.chunks, limit // chunk_tokens):
            visit.outcome = "whole"
        visit.hit_chunks = end
        return min(search.hit_tokens(visit.local_tokens), limit)

    def _parts_to_load(self, visit: Visit) -> list[Part]:
        layout, local = self._layout, visit.local_tokens
        chunks = min(visit.hit_chunks, -(-visit.hit_tokens // layout.chunk_tokens))
        tail = layout.tail(max(local, visit.hit_chunks * layout.chunk_tokens), visit.hit_tokens)
        return self._parts_after(local, chunks) + tail

    def _parts_after(self, local_tokens: int, chunks: int) -> list[Part]:
        groups = range(len(self._layout.groups))
        return sorted(part for group in groups for part in self._layout.needed(group, chunks, local_tokens))

    def _chunk_to_load(self, visit: Visit, part: Part, table: list[int]) -> Chunk:
        block_tokens = self._layout.groups[part.group].block_tokens
        first = max(part.first, visit.local_tokens // block_tokens)
        blocks = table[first : min(part.end, visit.hit_tokens // block_tokens)]
        assert blocks and self._block_pool.null_block.block_id not in blocks
        return visit.chunk(part, blocks, first - part.first)

    def _size_of(self, parts: list[Part]) -> int:
        return sum((part.end - part.first) * self._block_bytes[part.group] for part in parts)

    def _recompute_s(self, visit: Visit) -> float | None:
        """With the wait for the prompts that the engine has already begun."""
        own_s = self._costs.compute_s(visit.local_tokens, visit.hit_tokens)
        if own_s is None or self._settings.always_load:
            return None
        return own_s + sum(
            self._costs.compute_s(other.num_computed_tokens, other.num_prompt_tokens) or 0
            for other in self._requests.values()
            if other.status == RequestStatus.RUNNING and other.num_computed_tokens < other.num_prompt_tokens
        )

    def _load_beats_recomputing(self, visit: Visit) -> bool:
        parts = self._parts_to_load(visit)
        if self._layout.is_in_tail(parts[0]) and not self._is_worth_a_step(
            visit.local_tokens, visit.hit_tokens
        ):
            return False
        size = self._size_of(parts)
        # The loads in flight that are shorter than this one go before it.
        load_s = self._costs.load_s(size + sum(other for other in self._loading.values() if other <= size))
        recompute_s = self._recompute_s(visit)
        return load_s is None or recompute_s is None or load_s < recompute_s

    def loading(self) -> list[str]:
        """The requests whose loads are not known to have ended. Some may have been aborted."""
        return list(self._loading)

    def loaded_and_waiting(self) -> list[str]:
        """The requests whose loads have ended, and that hold their blocks while they wait for a step."""
        waiting = RequestStatus.WAITING_FOR_REMOTE_KVS, RequestStatus.WAITING, RequestStatus.PREEMPTED
        return [
            name
            for name, visit in self._visits.items()
            if visit.loaded
            and name not in self._loading
            and visit.request.status in waiting
            and (visit.request.status == waiting[0] or visit.request.num_computed_tokens > 0)
        ]

    # Steps.

    def hurry_saves(self) -> bool:
        """Has the saves let go of their blocks without waiting for the pool. False if they hold none."""
        self._lacks_room = True
        return self._saves.hold_blocks()

    def plan_step(self, step: SchedulerOutput) -> Plan:
        while self._unmarked:
            self._unmarked.pop().has_failed_kv_load = True
        plan = Plan(self._new_loads, prefill=self._prefill_in(step))
        self._new_loads, self._wait_until = [], None
        block_tokens = [group.block_tokens for group in self._layout.groups]
        for name, scheduled in step.num_scheduled_tokens.items():
            first = self._requests[name].num_computed_tokens
            evict_false_states(step, name, first, block_tokens, self._block_pool)
            if self._may_save and (visit := self._visits.get(name)):
                visit.scheduled_tokens = first + scheduled
                self._saves.save_step(visit, step)
                if self._settings.wait_for_saves and first < visit.prompt_tokens <= first + scheduled:
                    plan.awaited.add(name)
        self._saves.add_to(plan, computes=bool(step.num_scheduled_tokens))
        is_full, self._lacks_room = self._lacks_room or self._block_pool.get_usage() > 0.9, False
        plan.short_of_blocks = is_full and self._saves.hold_blocks() and not self._settings.wait_for_saves
        return plan

    def _prefill_in(self, step: SchedulerOutput) -> Prefill | None:
        tokens = context = 0
        for name, scheduled in step.num_scheduled_tokens.items():
            request = self._requests[name]
            if request.num_computed_tokens < request.num_prompt_tokens:
                tokens += scheduled
                context += scheduled * (request.num_computed_tokens + scheduled / 2)
        # A shorter step is mostly overhead, which a hit does not save.
        return Prefill(tokens, context / tokens) if tokens >= min(self._layout.chunk_tokens, 256) else None

    def hear(self, report: Report, loaded: set[str], stages: int) -> None:
        for name in loaded:
            self._loading.pop(name, None)
        for speed in report.load_speeds:
            self._costs.record_load(*speed)
        for prefill, seconds in report.step_times:
            self._costs.record_step(prefill.tokens, prefill.context, seconds * stages)
