"""The scheduler's half: which chunks to load and which to save."""

import itertools
import time
from collections import Counter
from dataclasses import dataclass, field

from vllm.v1.core.block_pool import BlockPool
from vllm.v1.core.sched.output import SchedulerOutput
from vllm.v1.request import Request, RequestStatus

from kvtarn import MAX_KEYS_PER_CALL
from kvtarn.engines import _weights
from kvtarn.engines._cache import Cache, Transfer, log
from kvtarn.engines._metrics import Tally
from kvtarn.engines._paged import Chunk
from kvtarn.engines.vllm._costs import Costs
from kvtarn.engines.vllm._layout import Keeps, Layout, Part
from kvtarn.engines.vllm._plan import Plan, PlannedLoad, PlannedSave, Prefill, Report, Share
from kvtarn.engines.vllm._reuse import evict_false_states, keep_apart, may_share
from kvtarn.engines.vllm._settings import VllmSettings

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
    chunks: int  # How many whole chunks its prompt has, or 0 if it must not use the pool.
    asked: list[Part]
    lookups: list[Transfer]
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
        block_pool: BlockPool,
        *,
        loads: bool,
        saves: bool,
    ) -> None:
        self._settings, self._cache, self._tally = settings, cache, tally
        self._layout, self._block_pool = layout, block_pool
        self._may_load, self._may_save = loads, saves
        self._workers = len(shares)
        groups = range(len(layout.groups))
        self._tags = [sorted({tag for share in shares for tag in share.tags[group]}) for group in groups]
        self._block_bytes = [max(share.block_bytes[group] for share in shares) for group in groups]
        # Every worker and group names the same keys as its prefix, so that the pool keeps them all together.
        self._prefix_group = (layout.keeping(Keeps.ALL) or [0])[0]
        self._prefix_tags = next(tags for share in shares if (tags := share.tags[self._prefix_group]))

        self._costs = Costs()
        self._next_probe = 0.0
        self._visits: dict[str, _Visit] = {}
        self._new_loads: list[PlannedLoad] = []
        self._loading: dict[str, int] = {}  # Each load's bytes.
        self._save_numbers, self._step_numbers = itertools.count(), itertools.count(1)
        self._held: dict[int, list[int]] = {}  # The blocks of each save that some worker has yet to copy.
        self._released: Counter[int] = Counter()
        # With several workers: how many have finished each step, and the requests that await its saves.
        self._finished: Counter[int] = Counter()
        self._awaited: dict[int, set[str]] = {}
        self._has_failed = False
        self.last_step_with_saves = 0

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
        # Chunks that the engine has itself are asked for too, to keep a prompt's head warm in the pool.
        hashed_tokens = len(request.block_hashes) * self._layout.hash_tokens
        chunks = min(request.num_prompt_tokens, hashed_tokens) // self._layout.chunk_tokens
        if chunks > 0 and (_weights.have_changed() or not may_share(request, self._settings.harmless)):
            chunks = 0
            self._tally.add("lookups", "bypassed")
        parts = self._layout.possible(chunks)
        names = [self._layout.name(request.block_hashes, part) for part in parts]
        keys = [name + tag for name, part in zip(names, parts, strict=True) for tag in self._tags[part.group]]
        if keys:
            log.debug("kvtarn: the first key of request %s is %s", request.request_id, keys[0].hex())
        batches = range(0, len(keys), MAX_KEYS_PER_CALL)
        lookups = [self._cache.lookup(keys[first : first + MAX_KEYS_PER_CALL]) for first in batches]
        visit = _Visit(request, *stay, chunks, parts, lookups)
        self._visits[request.request_id] = visit
        return visit

    def forget(self, request: Request) -> None:
        self._visits.pop(request.request_id, None)

    # Loads.

    def tokens_to_load(self, request: Request, local_tokens: int) -> int | None:
        """How many tokens after the engine's own hit to load, or None while the pool is being asked."""
        visit = self.visit(request)
        if visit.admitted:
            return 0  # Its load failed. Another "hit" could have the scheduler retry for ever.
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
        found = itertools.chain.from_iterable(lookup.result() for lookup in visit.lookups)
        visit.in_pool = {p for p in visit.asked if all([next(found) for _ in self._tags[p.group]])}
        trouble = {outcome for lookup in visit.lookups for outcome in lookup.outcomes()} - {"found", "miss"}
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
        return Chunk(name, part.group, part.end - part.first, blocks, offset)

    def _size_of(self, parts: list[Part]) -> int:
        return sum((part.end - part.first) * self._block_bytes[part.group] for part in parts)

    def _recompute_s(self, visit: _Visit) -> float | None:
        """With the wait for the prompts that the engine has already begun."""
        own_s = self._costs.compute_s(visit.local_tokens, visit.hit_tokens)
        if own_s is None or self._settings.always_load:
            return None
        ahead = (v.request for name, v in self._visits.items() if v.admitted and name not in self._loading)
        return own_s + sum(
            self._costs.compute_s(other.num_computed_tokens, other.num_prompt_tokens)
            for other in ahead
            if other.num_computed_tokens < other.num_prompt_tokens and other is not visit.request
        )

    def _load_beats_recomputing(self, visit: _Visit) -> bool:
        size = self._size_of(self._parts_to_load(visit))
        # The loads in flight that are shorter than this one go before it.
        load_s = self._costs.load_s(size + sum(other for other in self._loading.values() if other <= size))
        recompute_s = self._recompute_s(visit)
        return load_s is None or recompute_s is None or load_s < recompute_s

    # Steps, and saves.

    def plan_step(self, step: SchedulerOutput) -> Plan:
        plan = Plan(self._cache.namespace, self._new_loads)
        self._new_loads = []
        plan.is_alone, plan.has_failed = self._workers == 1, self._has_failed
        plan.step = next(self._step_numbers) if step.num_scheduled_tokens else 0
        tokens = context = 0
        block_tokens = [group.block_tokens for group in self._layout.groups]
        for name, scheduled in step.num_scheduled_tokens.items():
            request = self._visits[name].request
            first = request.num_computed_tokens
            evict_false_states(step, name, first, block_tokens, self._block_pool)
            if first < request.num_prompt_tokens:
                tokens += scheduled
                context += scheduled * (first + scheduled / 2)
                if self._may_save:
                    plan.saves += self._save(self._visits[name], first + scheduled, step)
                if self._settings.wait_for_saves and first + scheduled >= request.num_prompt_tokens:
                    plan.awaited.add(name)
        if plan.saves:
            self.last_step_with_saves = plan.step
        if plan.awaited and not plan.is_alone:
            self._awaited[plan.step] = plan.awaited
        # A shorter step is mostly overhead, which a hit does not save.
        if tokens >= min(self._layout.chunk_tokens, 256):
            plan.prefill = Prefill(tokens, context / tokens)
        is_full = self._block_pool.get_usage() > 0.9
        plan.short_of_blocks = is_full and bool(self._held) and not self._settings.wait_for_saves
        return plan

    def _save(self, visit: _Visit, computed_tokens: int, step: SchedulerOutput) -> list[PlannedSave]:
        """The parts that this step completes and the pool lacks. Their blocks are held until they are copied.

        Generated tokens are left out, since speculation can revise them. A next turn has them in its prompt.
        """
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

        # A window that lies within the engine's own hit may have been freed already.
        null, in_pool = self._block_pool.null_block.block_id, visit.in_pool or set()
        new = sorted(part for part, blocks in parts.items() if part not in in_pool and null not in blocks)
        if not new:
            return []
        visit.in_pool = in_pool.union(new)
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
        """Whether a worker may yet read or write some, for all that the scheduler has heard."""
        return bool(self._held or self._loading)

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

    def hear(self, report: Report, loaded: set[str], stages: int) -> None:
        if report.weights_changed:
            _weights.note_change()
        self._has_failed |= report.has_failed
        self._finished += report.finished
        for name in loaded:
            self._loading.pop(name, None)
        for speed in report.load_speeds:
            self._costs.record_load(*speed)
        for prefill, seconds in report.step_times:
            self._costs.record_step(prefill.tokens, prefill.context, seconds * stages)
        # Those that are no longer held were freed for a reset.
        for number in sorted(report.released.keys() & self._held.keys()):
            self._released[number] += report.released[number]
            if self._released[number] == self._workers:
                self._free(number)

    def take_finished_step(self) -> int:
        """The last step with saves that every worker has now reported as finished, or 0 if none is new."""
        last = max((step for step, workers in self._finished.items() if workers == self._workers), default=0)
        self._finished = Counter({step: workers for step, workers in self._finished.items() if step > last})
        return last

    def awaits_saves(self) -> bool:
        return bool(self._awaited) and not self._has_failed

    def take_awaited(self, finished: int) -> set[str]:
        steps = [step for step in self._awaited if step <= finished]
        return {request for step in steps for request in self._awaited.pop(step)}

    def free_blocks_of_saves(self, before: int) -> None:
        """Every worker has let go of the saves with lower numbers, though it may not have reported that."""
        for number in [number for number in self._held if number < before]:
            self._free(number)

    def _free(self, number: int) -> None:
        self._released.pop(number, None)
        # The tail first, as vLLM does, so that it is evicted first.
        blocks = reversed(self._held.pop(number))
        self._block_pool.free_blocks([self._block_pool.blocks[block] for block in blocks])
