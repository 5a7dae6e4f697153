"""The scheduler's half: which chunks to load and which to save."""

import itertools
import time
from collections import Counter
from dataclasses import dataclass, field

from vllm.v1.core.kv_cache_manager import KVCacheManager
from vllm.v1.core.sched.output import SchedulerOutput
from vllm.v1.request import Request, RequestStatus

from kvtarn import MAX_KEYS_PER_CALL
from kvtarn.engines import _weights
from kvtarn.engines._cache import Cache, Transfer, log
from kvtarn.engines._metrics import Tally
from kvtarn.engines._paged import Chunk
from kvtarn.engines._shared_reads import Hit
from kvtarn.engines.vllm._costs import Costs
from kvtarn.engines.vllm._layout import Keeps, Layout, Part
from kvtarn.engines.vllm._plan import Plan, PlannedLoad, PlannedSave, Prefill, Report, Share, this_host
from kvtarn.engines.vllm._reuse import keep_apart, may_share
from kvtarn.engines.vllm._settings import VllmSettings
from kvtarn.engines.vllm._warmth import Warmth

# vLLM schedules a request the moment that it arrives, and one that is not ready then waits for a whole step.
# So the scheduler waits for a lookup, but only until this long after it began.
_LOOKUP_GRACE_S = 0.003
# While hits are recomputed because the pool is slow, a few chunks are read now and then to see if it still
# is.
_PROBE_INTERVAL_S = 2.0
_PROBE_CHUNKS = 4


@dataclass
class _Visit:
    """One request's stay in the engine, until it finishes or is preempted."""

    request: Request
    preemptions: int
    prompt_tokens: int  # NIXL's connector may shorten the prompt after it has arrived.
    may_share: bool
    chunks: int  # How many whole chunks it had when the stay began, or 0 if it must not use the pool.
    # How many tokens the engine had itself when the pool was asked, and which of those parts the pool had
    # lately been said to have. They were not asked for again.
    expected_local_tokens: int = 0
    recalled: set[Part] = field(default_factory=set)
    asked: list[Part] = field(default_factory=list)
    lookups: list[Transfer] = field(default_factory=list)  # Of each shard of each of those, in order.
    hits: dict[Part, dict[bytes, Hit]] = field(default_factory=dict)
    began: float = field(default_factory=time.monotonic)
    waited_from: float | None = None  # When the scheduler first wanted the lookup's answer.
    # The parts that the pool has, or has been offered, for every worker. None until the lookup has ended.
    in_pool: set[Part] | None = None
    outcome: str = "miss"  # What ended the hit.
    local_tokens: int = 0
    hit_tokens: int = 0  # Where the pool's hit ends, whether or not it is loaded.
    declined: bool = False  # The hit is faster to recompute.
    admitted: bool = False
    loaded: bool = False  # By this connector. Under MultiConnector, another's hit may have been taken.
    has_run: bool = False  # Until then, the tokens that count as computed may only be on their way.
    # After how many chunks the prompt parts from others that the pool has seen, if windows or states are
    # missing there. Saving them lets the next prompt with that prefix hit.
    junction: int = 0
    next_save: int = 0  # The chunks before this one have been considered for saving.


class Planner:
    def __init__(
        self,
        settings: VllmSettings,
        cache: Cache,
        tally: Tally,
        layout: Layout,
        shares: list[Share],
        manager: KVCacheManager,
        *,
        loads: bool,
        saves: bool,
    ) -> None:
        self._settings, self._cache, self._tally = settings, cache, tally
        self._layout, self._block_pool = layout, manager.block_pool
        self._manager = manager
        self._may_load, self._may_save = loads, saves
        self._workers = len(shares)
        groups = range(len(layout.groups))
        self._tags = [sorted({tag for share in shares for tag in share.tags[group]}) for group in groups]
        self._block_bytes = [max(share.block_bytes[group] for share in shares) for group in groups]
        # Every worker and group names the same keys as its prefix, so that the pool keeps them all together.
        self._prefix_group = (layout.keeping(Keeps.ALL) or [0])[0]
        self._prefix_tags = next(tags for share in shares if (tags := share.tags[self._prefix_group]))

        # A lookup directs its own host's reads, so a worker elsewhere must make its own.
        self._on_one_host = all(share.host == this_host() for share in shares)
        self._warmth = Warmth()
        self._costs = Costs()
        self._next_probe = 0.0
        self._visits: dict[str, _Visit] = {}
        self._new_loads: list[PlannedLoad] = []
        self._earlier_saves: list[PlannedSave] = []
        self._loading: dict[str, int] = {}  # Each load's bytes.
        self._save_numbers = itertools.count()
        self._held: dict[int, list[int]] = {}  # The blocks of each save that some worker has yet to copy.
        self._released: Counter[int] = Counter()

    def receive(self, request: Request) -> None:
        """For a new request, before vLLM looks in its own cache."""
        keep_apart(request, self._settings.harmless)
        self.visit(request)

    def visit(self, request: Request) -> _Visit:
        """The first call starts the lookup."""
        visit = self._visits.get(request.request_id)
        stay = request.num_preemptions, request.num_prompt_tokens
        if visit is not None and (visit.preemptions, visit.prompt_tokens) == stay:
            return visit
        hashed_tokens = len(request.block_hashes) * self._layout.hash_tokens
        # A request that was preempted may find what it had generated.
        tokens = request.num_tokens if self._settings.save_generated else request.num_prompt_tokens
        chunks = min(tokens, hashed_tokens) // self._layout.chunk_tokens
        shares = not _weights.have_changed() and may_share(request, self._settings.harmless)
        if chunks > 0 and not shares:
            chunks = 0
            self._tally.add("lookups", "bypassed")
        visit = self._visits[request.request_id] = _Visit(request, *stay, shares, chunks)
        if chunks > 0:
            self._ask(
                visit,
                self._manager.coordinator.find_longest_cache_hit(
                    request.block_hashes, request.num_tokens - 1
                )[1],
            )
        return visit

    def _ask(self, visit: _Visit, local_tokens: int) -> None:
        """Looks up what the engine lacks, and now and then what it has, to keep that warm in the pool."""
        layout, request, now = self._layout, visit.request, time.monotonic()
        visit.expected_local_tokens, visit.recalled, visit.in_pool, visit.began = (
            local_tokens,
            set(),
            None,
            now,
        )
        loads = self._may_load and self._on_one_host and not self._costs.recomputed_last_hit
        # Of the windows and states, only those at the end of the hit are loaded. If that is not the end of
        # the prompt, those few are looked up again.
        last = min(visit.chunks, (request.num_tokens - 1) // layout.chunk_tokens)
        at_end = {p for g in layout.keeping(Keeps.WINDOW, Keeps.STATE) for p in layout.needed(g, last)}
        to_load, to_know = [], []
        for part in layout.possible(visit.chunks):
            is_local = (part.chunk + 1) * layout.chunk_tokens <= local_tokens
            in_pool = self._warmth.recall(layout.name(request.block_hashes, part), now) if is_local else None
            if in_pool is None:
                is_needed = layout.groups[part.group].keeps is Keeps.ALL or part in at_end
                (to_load if loads and is_needed and not is_local else to_know).append(part)
            elif in_pool:
                visit.recalled.add(part)
        visit.asked, visit.lookups = to_load + to_know, []
        for parts, will_load in ((to_load, True), (to_know, False)):
            keys = [key for part in parts for key in self._keys(request, part)]
            for first in range(0, len(keys), MAX_KEYS_PER_CALL):
                visit.lookups.append(
                    self._cache.lookup(keys[first : first + MAX_KEYS_PER_CALL], will_load=will_load)
                )
        if visit.asked:
            first_key = self._keys(request, min(visit.asked))[0]
            log.debug("kvtarn: the first key of request %s is %s", request.request_id, first_key.hex())

    def _keys(self, request: Request, part: Part) -> list[bytes]:
        name = self._layout.name(request.block_hashes, part)
        return [name + tag for tag in self._tags[part.group]]

    def forget(self, request: Request) -> None:
        """The request has ended, and vLLM has yet to free its blocks."""
        visit = self._visits.pop(request.request_id, None)
        if (
            visit
            and visit.preemptions == request.num_preemptions
            and request.status != RequestStatus.FINISHED_ERROR
        ):
            self._save_generated(visit)

    # Loads.

    def tokens_to_load(self, request: Request, local_tokens: int) -> int | None:
        """How many tokens after the engine's own hit to load, or None while the pool is being asked."""
        visit = self.visit(request)
        if visit.admitted:
            return 0  # Its load failed. Another "hit" could have the scheduler retry for ever.
        size = self._layout.chunk_tokens
        if local_tokens // size < visit.expected_local_tokens // size:
            self._ask(visit, local_tokens)  # The engine has evicted some of it since.
        if not self._is_answered(visit):
            return None
        visit.local_tokens = local_tokens
        visit.hit_tokens = self._find_hit(visit)
        has_hit = visit.hit_tokens > local_tokens and self._may_load
        visit.declined = has_hit and not self._load_beats_recomputing(visit)
        return visit.hit_tokens - local_tokens if has_hit and not visit.declined else 0

    def admit(self, request: Request, blocks: tuple[list[int], ...], tokens_to_load: int) -> None:
        """The scheduler has given the request its blocks. After a load, it says so a second time."""
        visit = self.visit(request)
        if visit.admitted:
            if visit.loaded and request.num_computed_tokens < visit.hit_tokens:
                # The load failed, perhaps for a part that was evicted. It is worth saving again.
                reached = request.num_computed_tokens // self._layout.chunk_tokens
                visit.in_pool = {part for part in visit.in_pool or () if part.chunk < reached}
            return
        visit.admitted, visit.loaded, declined = True, tokens_to_load > 0, visit.declined
        if visit.chunks > 0 and visit.in_pool is not None:
            self._tally.add("lookups", "slower" if declined else visit.outcome)

        if declined or tokens_to_load > 0:
            self._costs.recomputed_last_hit = declined

        if tokens_to_load > 0:
            # The scheduler may take less than was offered, which only a model that keeps every token
            # survives.
            assert visit.local_tokens + tokens_to_load == visit.hit_tokens or not self._has_checkpoints()
            visit.hit_tokens = visit.local_tokens + tokens_to_load
            parts = self._parts_to_load(visit)
            self._loading[request.request_id] = self._size_of(parts)
            chunks = [self._chunk_to_load(visit, part, blocks[part.group]) for part in parts]
            self._new_loads.append(PlannedLoad(request.request_id, chunks, self._recompute_s(visit)))
        elif declined and time.monotonic() >= self._next_probe:
            self._next_probe = time.monotonic() + _PROBE_INTERVAL_S
            parts = self._parts_to_load(visit)
            chunks = [self._chunk(visit, part, []) for part in parts[:_PROBE_CHUNKS]]
            # It too is given up if it falls behind, so that it does not take a slow link from lookups.
            recompute_s = self._costs.compute_s(visit.local_tokens, visit.hit_tokens) or 0
            self._new_loads.append(PlannedLoad(None, chunks, recompute_s * len(chunks) / len(parts)))

    def _is_answered(self, visit: _Visit) -> bool:
        if visit.in_pool is not None:
            return True
        visit.waited_from = visit.waited_from or time.monotonic()
        for lookup in visit.lookups:
            lookup.call.wait_ready(1, visit.began + _LOOKUP_GRACE_S - time.monotonic())
            if not lookup.done():
                return False
        found = itertools.chain.from_iterable(lookup.hits() for lookup in visit.lookups)
        by_part = {part: {tag: next(found) for tag in self._tags[part.group]} for part in visit.asked}
        visit.hits = {part: hits for part, hits in by_part.items() if None not in hits.values()}
        visit.in_pool = visit.recalled.union(visit.hits)
        trouble = {outcome for lookup in visit.lookups for outcome in lookup.outcomes()} - {"found", "miss"}
        for part in () if trouble else visit.asked:
            name = self._layout.name(visit.request.block_hashes, part)
            self._warmth.note(name, part in visit.hits, visit.began)
        visit.outcome = min(trouble, default="miss")
        if visit.lookups:
            self._tally.add("wait_seconds", "lookup", time.monotonic() - visit.waited_from)
        return True

    def _find_hit(self, visit: _Visit) -> int:
        """The last token from which every group could go on, with what the engine and the pool have."""
        layout, request, local_tokens = self._layout, visit.request, visit.local_tokens
        local = end = local_tokens // layout.chunk_tokens
        whole_groups = layout.keeping(Keeps.ALL)
        while end < visit.chunks and all(layout.whole(group, end) in visit.in_pool for group in whole_groups):
            end += 1
        # The last token must be computed, for its logits.
        limit = (request.num_tokens - 1) // layout.block_tokens * layout.block_tokens
        if self._has_checkpoints():
            shared = end = min(end, limit // layout.chunk_tokens)
            others = layout.keeping(Keeps.WINDOW, Keeps.STATE)
            while end > local and not all(
                part in visit.in_pool for group in others for part in layout.needed(group, end, local_tokens)
            ):
                end -= 1
            if whole_groups and shared > end:
                visit.junction, visit.outcome = shared, "no_checkpoint"
                # Has the scheduler end a step there, and offer the recurrent state.
                request.shared_prefix_boundary = max(
                    request.shared_prefix_boundary, shared * layout.chunk_tokens
                )
        if end >= min(visit.chunks, limit // layout.chunk_tokens):
            visit.outcome = "whole"
        return min(end * layout.chunk_tokens, limit)

    def _has_checkpoints(self) -> bool:
        return bool(self._layout.keeping(Keeps.WINDOW, Keeps.STATE))

    def _parts_to_load(self, visit: _Visit) -> list[Part]:
        chunks, groups = -(-visit.hit_tokens // self._layout.chunk_tokens), range(len(self._layout.groups))
        return sorted(p for group in groups for p in self._layout.needed(group, chunks, visit.local_tokens))

    def _chunk_to_load(self, visit: _Visit, part: Part, table: list[int]) -> Chunk:
        block_tokens = self._layout.groups[part.group].block_tokens
        first = max(part.first, visit.local_tokens // block_tokens)
        blocks = table[first : min(part.end, visit.hit_tokens // block_tokens)]
        assert blocks and self._block_pool.null_block.block_id not in blocks
        return self._chunk(visit, part, blocks, first - part.first)

    def _chunk(self, visit: _Visit, part: Part, blocks: list[int], offset: int = 0) -> Chunk:
        name = self._layout.name(visit.request.block_hashes, part)
        return Chunk(name, part.group, part.end - part.first, blocks, offset, visit.hits.get(part, {}))

    def _size_of(self, parts: list[Part]) -> int:
        return sum((part.end - part.first) * self._block_bytes[part.group] for part in parts)

    def _recompute_s(self, visit: _Visit) -> float | None:
        """How long a load may take and still be the better way: the waiting that recomputing would cause.

        The request waits for the prompts that the engine has already begun, and then for its own. Meanwhile
        every other request that needs the GPU waits too. But one request is not made to pay for very many: it
        gives up no more than `timeout` for their sake.
        """
        own_s = self._costs.compute_s(visit.local_tokens, visit.hit_tokens)
        if own_s is None or self._settings.always_load:
            return None
        ahead_s, held_up = 0.0, 0
        for name, other in self._visits.items():
            request = other.request
            if (
                other is visit
                or request.status == RequestStatus.WAITING_FOR_REMOTE_KVS
                or name in self._loading
            ):
                continue
            if other.admitted and request.num_computed_tokens < request.num_prompt_tokens:
                ahead_s += self._costs.compute_s(request.num_computed_tokens, request.num_prompt_tokens)
            else:
                held_up += 1
        return ahead_s + own_s + min(held_up * own_s, self._settings.timeout)

    def _load_beats_recomputing(self, visit: _Visit) -> bool:
        size = self._size_of(self._parts_to_load(visit))
        # It waits for each load in flight that is shorter, and each that is longer waits for it.
        load_s = self._costs.load_s(size + sum(min(other, size) for other in self._loading.values()))
        recompute_s = self._recompute_s(visit)
        return load_s is None or recompute_s is None or load_s < recompute_s

    # Steps, and saves.

    def plan_step(self, step: SchedulerOutput) -> Plan:
        plan = Plan(self._cache.namespace, self._new_loads)
        self._new_loads = []
        tokens = context = 0
        for name, scheduled in step.num_scheduled_tokens.items():
            visit = self._visits[name]
            request, had_run, visit.has_run = visit.request, visit.has_run, True
            first = request.num_computed_tokens
            if first < request.num_prompt_tokens:
                tokens += scheduled
                context += scheduled * (first + scheduled / 2)
                if self._may_save:
                    plan.saves += self._save_prompt(visit, first + scheduled, step)
                if self._settings.wait_for_saves and first + scheduled >= request.num_prompt_tokens:
                    plan.awaited.add(name)
            elif had_run:
                # In its first step after a preemption, it may share blocks that a twin has yet to compute.
                self._save_generated(visit)
        plan.earlier_saves, self._earlier_saves = self._earlier_saves, []
        # A shorter step is mostly overhead, which a hit does not save.
        if tokens >= min(self._layout.chunk_tokens, 256):
            plan.prefill = Prefill(tokens, context / tokens)
        is_full = self._block_pool.get_usage() > 0.9
        plan.short_of_blocks = is_full and bool(self._held) and not self._settings.wait_for_saves
        return plan

    def _save_prompt(self, visit: _Visit, computed_tokens: int, step: SchedulerOutput) -> list[PlannedSave]:
        """The parts that this step completes."""
        layout, request, offered = self._layout, visit.request, step.kv_connector_block_state
        first, end = visit.next_save, min(computed_tokens // layout.chunk_tokens, visit.chunks)
        visit.next_save = max(first, end)

        parts: dict[Part, list[int]] = {}
        checkpoints = {
            visit.junction,
            min(visit.chunks, (request.num_prompt_tokens - 1) // layout.chunk_tokens),
        }
        # A recurrent state is overwritten as it goes, so only the blocks that vLLM offers hold what they seem
        # to. Even those do not if a step ended inside the block, and the next one ran past its end.
        for group, block, tokens in offered.boundary_state_offloads.get(request.request_id, ()):
            chunks, rest = divmod(tokens, layout.chunk_tokens)
            spanned = request.num_computed_tokens + layout.groups[group].block_tokens <= tokens
            if rest == 0 and chunks <= visit.chunks and (spanned or tokens == computed_tokens):
                (part,) = layout.needed(group, chunks)
                parts[part] = [block]
                checkpoints.add(chunks)
        wanted = [layout.whole(g, chunk) for g in layout.keeping(Keeps.ALL) for chunk in range(first, end)]
        for chunks in range(first + 1, end + 1):
            # Windows at every chunk would take several times the room of the rest, unless there is no rest.
            if chunks in checkpoints or not layout.keeping(Keeps.ALL):
                wanted += [part for g in layout.keeping(Keeps.WINDOW) for part in layout.needed(g, chunks)]
        if wanted:
            tables = offered.get_block_ids(request.request_id)
            parts |= {part: tables[part.group][part.first : part.end] for part in wanted}
        return self._offer(visit, parts)

    def _save_generated(self, visit: _Visit) -> None:
        """Saves the chunks whose every token the model has accepted, and has computed in a step that is over.

        Nothing less will do. vLLM counts a step's tokens as computed when it schedules them, drafts included.
        And the last token that was accepted has no state yet: its place may hold that of a rejected draft.
        """
        if not (self._settings.save_generated and self._may_save and visit.may_share and visit.has_run):
            return
        layout, request = self._layout, visit.request
        settled = min(
            request.num_computed_tokens - request.num_in_flight_tokens,
            request.num_tokens - 1,
            len(request.block_hashes) * layout.hash_tokens,
        )
        if (end := settled // layout.chunk_tokens) <= visit.next_save:
            return
        ends, visit.next_save = range(visit.next_save + 1, end + 1), end
        tables = self._manager.get_block_ids(request.request_id)
        wanted = [layout.whole(g, chunks - 1) for g in layout.keeping(Keeps.ALL) for chunks in ends]
        wanted += [
            p for g in layout.keeping(Keeps.WINDOW) for chunks in ends for p in layout.needed(g, chunks)
        ]
        self._earlier_saves += self._offer(visit, {p: tables[p.group][p.first : p.end] for p in wanted})

    def _offer(self, visit: _Visit, parts: dict[Part, list[int]]) -> list[PlannedSave]:
        """Saves those that the pool lacks. Their blocks are held until they are copied."""
        layout, request = self._layout, visit.request
        # A window that lies within the engine's own hit may have been freed already.
        null, in_pool = self._block_pool.null_block.block_id, visit.in_pool or set()
        new = sorted(part for part, blocks in parts.items() if part not in in_pool and null not in blocks)
        if not new:
            return []
        visit.in_pool = in_pool.union(new)
        for part in new:
            self._warmth.note(layout.name(request.block_hashes, part), True, time.monotonic())
        number = next(self._save_numbers)
        self._held[number] = [block for part in new for block in parts[part]]
        self._block_pool.touch([self._block_pool.blocks[block] for block in self._held[number]])
        before = (layout.whole(self._prefix_group, chunk) for chunk in range(new[0].chunk))
        prefix = [
            layout.name(request.block_hashes, part) + tag for part in before for tag in self._prefix_tags
        ]
        return [
            PlannedSave(number, request.request_id, [self._chunk(visit, p, parts[p]) for p in new], prefix)
        ]

    def holds_blocks(self) -> bool:
        return bool(self._held)

    def hear(self, report: Report, loaded: set[str], stages: int) -> None:
        if report.weights_changed:
            _weights.note_change()
        for name in loaded:
            self._loading.pop(name, None)
        for speed in report.load_speeds:
            self._costs.record_load(*speed)
        for prefill, seconds in report.step_times:
            self._costs.record_step(prefill.tokens, prefill.context, seconds * stages)
        self._released += report.released
        for number in report.released:
            if self._released[number] == self._workers:
                del self._released[number]
                # The tail first, as vLLM does, so that it is evicted first.
                blocks = reversed(self._held.pop(number))
                self._block_pool.free_blocks([self._block_pool.blocks[block] for block in blocks])
