"""The scheduler's half: which chunks to load and which to save. It never waits for the pool."""

from dataclasses import dataclass, field

from vllm.v1.core.sched.output import SchedulerOutput
from vllm.v1.request import Request

from kvtarn.engines._cache import Cache, Transfer, leading
from kvtarn.engines.vllm._plan import Chunk, Geometry, Plan


@dataclass
class _Visit:
    """One request's stay in the engine, until it finishes or is preempted."""

    request: Request
    preemptions: int
    lookup: Transfer
    local_tokens: int = 0
    admitted: bool = False
    # For each chunk, whether the pool is believed to have every worker's part.
    in_pool: list[bool] = field(default_factory=list)
    # The chunks before this one have been considered for saving.
    next_save: int = 0


class Planner:
    def __init__(
        self, cache: Cache, geometry: Geometry, tags: list[bytes], *, loads: bool, saves: bool
    ) -> None:
        self._cache = cache
        self._geometry = geometry
        self._tags = tags
        self._may_load = loads
        self._may_save = saves
        self._visits: dict[str, _Visit] = {}
        self._loads: dict[str, list[Chunk]] = {}

    def tokens_to_load(self, request: Request, local_tokens: int) -> int | None:
        """How many tokens after the engine's own hit the pool can supply, or None while it is being asked."""
        visit = self._visit(request)
        if visit.admitted:
            # Its load failed. Another "hit" could have the scheduler retry for ever.
            return 0
        if visit.lookup.size > 0 and not visit.lookup.done():
            return None
        found, parts = visit.lookup.result(), len(self._tags)
        visit.in_pool = [all(found[first : first + parts]) for first in range(0, len(found), parts)]
        visit.local_tokens = local_tokens
        if not self._may_load:
            return 0
        chunk, block = self._geometry.chunk_tokens, self._geometry.block_tokens
        first = local_tokens // chunk
        end = (first + leading(visit.in_pool[first:])) * chunk
        # The last token must be computed, for its logits.
        return max(0, min(end, (request.num_tokens - 1) // block * block) - local_tokens)

    def admit(self, request: Request, blocks: list[int], tokens_to_load: int) -> None:
        """The scheduler has given the request its blocks. After a load, it says so a second time."""
        visit = self._visit(request)
        visit.admitted = True
        if tokens_to_load > 0:
            block = self._geometry.block_tokens
            first, end = visit.local_tokens // block, (visit.local_tokens + tokens_to_load) // block
            self._loads[request.request_id] = self._chunks(request, blocks, first, end)

    def plan_step(self, step: SchedulerOutput) -> Plan:
        loads, self._loads = self._loads, {}
        scheduled = step.num_scheduled_tokens.items() if self._may_save else ()
        saves = (self._completed_chunks(self._visits[name], tokens, step) for name, tokens in scheduled)
        return Plan(self._cache.namespace, loads, [chunks for chunks in saves if chunks])

    def forget(self, request: Request) -> None:
        self._visits.pop(request.request_id, None)

    def _visit(self, request: Request) -> _Visit:
        visit = self._visits.get(request.request_id)
        if visit is None or visit.preemptions != request.num_preemptions:
            # Chunks that the engine has itself are asked for too, to keep a prompt's head warm in the pool.
            chunks = range(request.num_prompt_tokens // self._geometry.chunk_tokens)
            keys = [self._hash(request, chunk) + tag for chunk in chunks for tag in self._tags]
            visit = self._visits[request.request_id] = _Visit(
                request, request.num_preemptions, self._cache.lookup(keys)
            )
        return visit

    def _completed_chunks(self, visit: _Visit, new_tokens: int, step: SchedulerOutput) -> list[Chunk]:
        """The prompt's chunks that this step completes and the pool lacks.

        Generated tokens are left out, since speculation can revise them. A next turn has them in its prompt.
        """
        request, size = visit.request, self._geometry.chunk_blocks
        tokens = min(request.num_computed_tokens + new_tokens, request.num_prompt_tokens)
        first, end = visit.next_save, tokens // self._geometry.chunk_tokens
        if end <= first:
            return []
        visit.next_save = end
        (blocks,) = step.kv_connector_block_state.get_block_ids(request.request_id)
        wanted = (
            chunk for chunk in range(first, end) if chunk >= len(visit.in_pool) or not visit.in_pool[chunk]
        )
        return [
            Chunk(self._hash(request, chunk), blocks[chunk * size : (chunk + 1) * size]) for chunk in wanted
        ]

    def _chunks(self, request: Request, blocks: list[int], first: int, end: int) -> list[Chunk]:
        """The chunks that cover blocks[first:end]."""
        size = self._geometry.chunk_blocks
        chunks = []
        for start in range(first // size * size, end, size):
            wanted = blocks[max(start, first) : min(start + size, end)]
            chunks.append(Chunk(self._hash(request, start // size), wanted, max(0, first - start)))
        return chunks

    def _hash(self, request: Request, chunk: int) -> bytes:
        """vLLM's own chained hash, which also covers the LoRA adapter, images and cache salt."""
        return request.block_hashes[
            (chunk + 1) * self._geometry.chunk_tokens // self._geometry.hash_tokens - 1
        ]
