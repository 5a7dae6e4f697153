"""Finds how much of a prompt the pool has, with about one lookup for a chunk.

A chunk's objects are saved and read together, so one of them stands for the rest. If another is missing all
the same, the load stops there, and the engine computes the chunk and saves it again. Once it is known
with which chunk the hit ends, the blocks of the next one are asked for, since a tail may have them.

A prompt that keeps hitting in the engine's own cache is never read, so only lookups keep it warm in the pool.
The objects therefore take turns to be asked for, and now and then all of them are.
"""

import dataclasses
import functools
import itertools
import random
import time
from collections.abc import Callable, Iterable, Iterator
from typing import NamedTuple

from kvtarn import MAX_KEYS_PER_CALL
from kvtarn.engines._cache import Cache, Transfer
from kvtarn.engines._parts import Keeps, Layout, Part

# vLLM schedules a request the moment that it arrives, and one that is not ready then waits for a whole step.
# So the scheduler waits for a lookup, but only until this long after it began.
GRACE_S = 0.003
# A miss that is older than this is checked again, since another server may have saved the chunk meanwhile.
FRESH_S = 0.1
# While chunks are being saved, they are asked for after this long, and then ever less often.
LEAST_PAUSE_S = 0.005
# A hit that is not read asks for all the objects of a chunk if that was last done over this long ago.
WARM_S = 30.0


class Reach(NamedTuple):
    """How far the engine and the pool get between them, in chunks."""

    hit: int  # Every group can go on from there.
    shared: int  # Where the hit would end if it needed no checkpoint.


class Search:
    """One request's lookups. The first begins at once."""

    def __init__(
        self, cache: Cache, layout: Layout, keys_of: Callable[[Part], list[bytes]], tokens: int, last: int
    ) -> None:
        """A hit may have up to `tokens` tokens, and up to `last` chunks if it needs a checkpoint."""
        self._cache, self._layout, self._keys_of = cache, layout, keys_of
        self._tokens, chunks = tokens, tokens // layout.chunk_tokens
        self._longest = last if layout.has_checkpoints else chunks
        self._full = layout.keeping(Keeps.ALL)
        self._others = [group for group in layout.alike if group not in self._full]
        self.found: set[Part] = set()
        self.trouble: str | None = None  # Why the pool gave no answer for some key.
        self._asked: set[Part] = set()
        self._coming: set[Part] = set()  # They were being saved when they were last asked for.
        self._awaited_from: tuple[float, int] | None = (
            None  # When the wait for those began, and the hit then.
        )
        self._warming: list[Transfer] = []  # Dropping a lookup would cancel it.
        self._rechecks = 0
        self._reaches: dict[int, Reach] = {}

        # A chunk of which the pool has the window or the state was saved whole.
        checkpoint = self._checkpoint(last, 0)
        covered = {part.chunk for part in checkpoint}
        self._ask(checkpoint + self._wholes(chunk for chunk in range(chunks) if chunk not in covered))

    def is_answered(self, local_tokens: int, wait_until: float, *, awaits_tail: bool = True) -> bool:
        """Takes the search as far as it gets by then. The engine has `local_tokens` itself."""
        began = time.monotonic()
        while True:
            if not self._has_ended(min(wait_until, self._asked_at + GRACE_S)):
                if not awaits_tail and all(map(self._layout.is_in_tail, self._asking)):
                    return True
                # A request that waited for every check could be passed by new ones for ever.
                return self._is_recheck and self._rechecks > 1
            self._take_answers()
            if self.trouble is not None:
                return True
            if unknown := self._unknown(local_tokens):
                self._ask(unknown)
            elif self._asked_at < began - FRESH_S and (missing := self._next_missing(local_tokens)):
                self._ask(missing, is_recheck=True)
            else:
                return True

    def awaits_saves(self, local_tokens: int, worth_s: Callable[[int, int], float]) -> bool:
        """Once it is answered: whether to wait for chunks that are being saved, and to search on.

        `worth_s(first, end)` is how long a wait those chunks are worth.
        """
        now, hit = time.monotonic(), self.reach(local_tokens).hit
        coming = sorted(
            part
            for part in self._coming - self.found
            if hit <= part.chunk and (part.chunk < self._longest or self._layout.is_in_tail(part))
        )
        if not coming or self.trouble is not None:
            return False
        began, first = self._awaited_from = self._awaited_from or (now, hit)
        if now - began >= worth_s(first, coming[-1].chunk + 1):
            return False
        pause_s = min(max(LEAST_PAUSE_S, (now - began) / 4), FRESH_S / 2)
        if not self._lookups and now - self._asked_at >= pause_s:
            self._ask(sorted({*coming, *self._next_missing(local_tokens)}), is_recheck=True)
        return True

    def keep_warm(self, chunks: int) -> None:
        """For so many leading chunks, which the request will not read."""
        now, keys = time.monotonic(), []
        for part in sorted(self.found):
            stands_for_rest = part.group in (*self._full[:1], *self._others)
            if part.chunk < chunks and stands_for_rest and not self._layout.is_in_tail(part):
                warmth = _warmth(self._keys_of(part)[0])
                if now - warmth.all_asked_at >= WARM_S:
                    warmth.all_asked_at = now
                    keys += self._all_keys(part)
        self._warming = self._look_up(keys)

    def reach(self, local_tokens: int) -> Reach:
        """The scheduler asks this in every step for a request that finds no room, so the answer is kept."""
        if local_tokens not in self._reaches:
            shared = local = min(local_tokens // self._layout.chunk_tokens, self._longest)
            while shared < self._longest and self.found.issuperset(self._wholes([shared])):
                shared += 1
            hit = shared
            while hit > local and not self.found.issuperset(self._checkpoint(hit, local_tokens)):
                hit -= 1
            self._reaches[local_tokens] = Reach(hit, shared)
        return self._reaches[local_tokens]

    def hit_tokens(self, local_tokens: int) -> int:
        """Where the hit ends, with its tail."""
        layout, tokens = self._layout, self.reach(local_tokens).hit * self._layout.chunk_tokens
        for part in self._tail(max(tokens, local_tokens)):
            if part not in self.found:
                break
            tokens = layout.end_token(part)
        return tokens

    def _tail(self, first_token: int) -> list[Part]:
        return [part for part in self._layout.tail(first_token, self._tokens) if part.group == self._full[0]]

    def _wholes(self, chunks: Iterable[int]) -> list[Part]:
        return [self._layout.whole(group, chunk) for group in self._full[:1] for chunk in chunks]

    def _checkpoint(self, chunks: int, local_tokens: int) -> list[Part]:
        return [part for group in self._others for part in self._layout.needed(group, chunks, local_tokens)]

    def _unknown(self, local_tokens: int) -> list[Part]:
        """What has not been asked for, and could make the hit longer."""
        hit, shared = self.reach(local_tokens)
        rest = range(shared, self._longest)
        if self._asked.issuperset(self._wholes(rest[:1])):
            parts = [part for end in range(hit, shared) for part in self._checkpoint(end + 1, local_tokens)]
            # Those that the engine has need not be saved if the pool has them too. But if the prompt fills
            # their chunk they will not be, and a lookup would only keep them from being evicted.
            first = hit * self._layout.chunk_tokens
            parts += self._tail(max(first, local_tokens) if hit < self._longest else first)
        else:
            parts = self._wholes(rest)
        return sorted(set(parts) - self._asked - self.found)

    def _next_missing(self, local_tokens: int) -> list[Part]:
        """The chunk that ends the hit, and one part of the checkpoint before it if that is missing too."""
        shared = self.reach(local_tokens).shared
        lacking = [part for part in self._checkpoint(shared, local_tokens) if part not in self.found]
        return self._wholes(range(shared, self._longest)[:1]) + lacking[:1]

    def _ask(self, parts: list[Part], *, is_recheck: bool = False) -> None:
        self._lookups: list[Transfer] = self._look_up([self._next_key(part) for part in parts])
        self._asking, self._asked_at, self._is_recheck = parts, time.monotonic(), is_recheck
        self._asked.update(parts)
        self._rechecks += is_recheck

    def _look_up(self, keys: list[bytes]) -> list[Transfer]:
        batches = range(0, len(keys), MAX_KEYS_PER_CALL)
        return [self._cache.lookup(keys[n : n + MAX_KEYS_PER_CALL]) for n in batches]

    def _all_keys(self, part: Part) -> list[bytes]:
        return [key for one in self._like(part) for key in self._keys_of(one)]

    def _next_key(self, part: Part) -> bytes:
        keys = self._all_keys(part)
        return keys[next(_warmth(keys[0]).turns) % len(keys)]

    def _like(self, part: Part) -> list[Part]:
        """The parts that are saved whenever this one is, and are of its kind."""
        if self._layout.is_in_tail(part):
            end = self._layout.end_token(part)
            return self._layout.tail(end - 1, end)
        if part.group in self._full:
            return [self._layout.whole(group, part.chunk) for group in self._full]
        return [part._replace(group=group) for group in self._layout.alike[part.group]]

    def _has_ended(self, wait_until: float) -> bool:
        for lookup in self._lookups:
            lookup.call.wait_ready(1, wait_until - time.monotonic())
        return all(lookup.done() for lookup in self._lookups)

    def _take_answers(self) -> None:
        outcomes = [outcome for lookup in self._lookups for outcome in lookup.outcomes()]
        for part in itertools.compress(self._asking, (outcome == "found" for outcome in outcomes)):
            self.found.update(self._like(part))
            if not self._layout.is_in_tail(part):
                self.found.update(*map(self._like, self._wholes([part.chunk])))
            self._reaches.clear()
        writing = [flag for lookup in self._lookups for flag in lookup.being_written()]
        self._coming.difference_update(self._asking[: len(writing)])
        self._coming.update(itertools.compress(self._asking, writing))
        if self._is_recheck and "found" in outcomes:
            self._asked = set(self._asking)  # The older misses may have been saved with it.
        self.trouble = min(set(outcomes) - {"found", "miss"}, default=self.trouble)
        self._lookups = []


@dataclasses.dataclass
class _Warmth:
    turns: Iterator[int]
    all_asked_at: float  # Or when the chunk was first seen, and so was read or saved.


@functools.lru_cache(maxsize=1 << 16)  # More chunks than an engine's own cache holds.
def _warmth(_first_key: bytes) -> _Warmth:
    """Servers begin at different objects, so that they do not all overlook the same missing one."""
    return _Warmth(itertools.count(random.getrandbits(16)), time.monotonic())
