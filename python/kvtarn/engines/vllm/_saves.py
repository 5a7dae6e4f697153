"""The scheduler's side of saves: what to save, the blocks that it holds meanwhile, and when to publish."""

import itertools
from collections import Counter

from vllm.v1.core.kv_cache_manager import KVCacheManager
from vllm.v1.core.sched.output import SchedulerOutput

from kvtarn.engines._parts import Keeps, Layout, Part
from kvtarn.engines.vllm._plan import Plan, PlannedSave, Report
from kvtarn.engines.vllm._visit import Visit


class Saves:
    def __init__(self, layout: Layout, manager: KVCacheManager, workers: int) -> None:
        self._layout, self._manager, self._workers = layout, manager, workers
        self.block_pool = manager.block_pool
        self._numbers, self._step_numbers = itertools.count(), itertools.count(1)
        self._new: list[tuple[Visit, PlannedSave]] = []  # For the next plan.
        self._held: dict[int, list[int]] = {}  # The blocks of each save that some worker has yet to copy.
        self._released: Counter[int] = Counter()
        # With several workers: how many have finished each step, and the requests that await its saves.
        self._finished: Counter[int] = Counter()
        self._awaited: dict[int, set[str]] = {}
        self._has_failed = False
        self.last_step = 0  # That had saves.

    def save_step(self, visit: Visit, step: SchedulerOutput) -> None:
        """Saves the chunks that are final once this step has run.

        A step may reach past the request's tokens, with drafts that will be rejected. A draft is among those
        tokens only once the model has accepted it.
        """
        request, layout = visit.request, self._layout
        states = {}
        # A recurrent state is overwritten as it goes, so only the blocks that vLLM offers hold what they seem
        # to. Even those do not if a step ended inside the block, and the next one ran past its end.
        offers = step.kv_connector_block_state.boundary_state_offloads.get(request.request_id, ())
        for group, block, tokens in offers:
            chunks, rest = divmod(tokens, layout.chunk_tokens)
            spanned = request.num_computed_tokens + layout.groups[group].block_tokens <= tokens
            if rest == 0 and chunks <= visit.chunks and (spanned or tokens == visit.scheduled_tokens):
                (part,) = layout.needed(group, chunks)
                states[part] = [block]
        tokens = min(visit.scheduled_tokens, request.num_tokens)
        with_tail = visit.owes_prompts_tail and tokens >= visit.prompt_tokens
        visit.owes_prompts_tail &= not with_tail
        self._save(visit, tokens, states, with_tail=with_tail)

    def save_rest(self, visit: Visit) -> None:
        """For a request that has finished, whose last steps were planned before their tokens were known.

        Its very last token has been through no step, and that place may hold a rejected draft.
        """
        self._save(visit, min(visit.scheduled_tokens, visit.request.num_tokens - 1), {}, with_tail=True)

    def _save(
        self, visit: Visit, final_tokens: int, states: dict[Part, list[int]], *, with_tail: bool
    ) -> None:
        """Plans to save the parts that the pool lacks, and holds their blocks until they are copied."""
        tokens = final_tokens if visit.saves_answer else min(final_tokens, visit.prompt_tokens)
        chunk_tokens = self._layout.chunk_tokens
        if tokens // chunk_tokens <= visit.next_save and not states and not with_tail:
            return
        tokens = visit.names.name_up_to(tokens)
        chunks = range(visit.next_save, tokens // chunk_tokens)
        visit.next_save = max(chunks.start, chunks.stop)
        tables = self._manager.get_block_ids(visit.request.request_id)
        wanted = self._attention_in(visit, chunks, {part.chunk + 1 for part in states})
        if with_tail:
            tail = self._layout.tail(chunks.stop * chunk_tokens, tokens)
            wanted += [one for one in tail if self._layout.whole(one.group, one.chunk) not in visit.in_pool]
        parts = states | {part: tables[part.group][part.first : part.end] for part in wanted}
        # A window that lies within the engine's own hit may have been freed already.
        null = self.block_pool.null_block.block_id
        new = sorted(part for part in parts.keys() - visit.in_pool if null not in parts[part])
        # A tail is published apart, since it may pack with another layout.
        for _, alike in itertools.groupby(new, self._layout.is_in_tail):
            self._plan(visit, {part: parts[part] for part in alike})

    def _plan(self, visit: Visit, parts: dict[Part, list[int]]) -> None:
        visit.in_pool.update(new := list(parts))
        number = next(self._numbers)
        self._held[number] = [block for part in new for block in parts[part]]
        self.block_pool.touch([self.block_pool.blocks[block] for block in self._held[number]])
        to_copy, prefix = [visit.chunk(part, parts[part]) for part in new], visit.names.prefix(new[0].chunk)
        self._new.append((visit, PlannedSave(number, visit.request.request_id, to_copy, prefix)))

    def _attention_in(self, visit: Visit, chunks: range, with_states: set[int]) -> list[Part]:
        """Full attention for each of these chunks, and the windows of those that end at a checkpoint.

        Windows at every chunk of a prompt would take several times the room of the rest, unless there is no
        rest. But any chunk of an answer may be its last, and vLLM frees the window before that is known.
        """
        layout, full = self._layout, self._layout.keeping(Keeps.ALL)
        prompts_last = min(visit.chunks, (visit.prompt_tokens - 1) // layout.chunk_tokens)
        parts = [layout.whole(group, chunk) for group in full for chunk in chunks]
        for end in (chunk + 1 for chunk in chunks):
            if end >= prompts_last or end == visit.junction or end in with_states or not full:
                parts += [
                    part for group in layout.keeping(Keeps.WINDOW) for part in layout.needed(group, end)
                ]
        return parts

    def add_to(self, plan: Plan, *, computes: bool) -> None:
        """Gives the plan the new saves, and its number."""
        for visit, save in self._new:
            if visit.names.are_current():
                plan.saves.append(save)
            else:
                self._free(save.number)
        self._new = []
        plan.is_alone, plan.has_failed = self._workers == 1, self._has_failed
        plan.step = next(self._step_numbers) if computes or plan.saves else 0
        if plan.saves:
            self.last_step = plan.step
        if plan.awaited and not plan.is_alone:
            self._awaited[plan.step] = plan.awaited

    def hear(self, report: Report) -> None:
        self._has_failed |= report.has_failed
        self._finished += report.finished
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

    def are_awaited(self) -> bool:
        return bool(self._awaited) and not self._has_failed

    def take_awaited(self, finished: int) -> set[str]:
        steps = [step for step in self._awaited if step <= finished]
        return {request for step in steps for request in self._awaited.pop(step)}

    def hold_blocks(self) -> bool:
        """Whether a worker may yet read some, for all that the scheduler has heard."""
        return bool(self._held)

    def free_blocks(self, before: int) -> None:
        """Every worker has let go of the saves with lower numbers, though it may not have reported that.

        Those that no worker has been given are dropped.
        """
        dropped, self._new = {save.number for _, save in self._new}, []
        for number in [number for number in self._held if number < before or number in dropped]:
            self._free(number)

    def _free(self, number: int) -> None:
        self._released.pop(number, None)
        # The tail first, as vLLM does, so that it is evicted first.
        blocks = reversed(self._held.pop(number))
        self.block_pool.free_blocks([self.block_pool.blocks[block] for block in blocks])
