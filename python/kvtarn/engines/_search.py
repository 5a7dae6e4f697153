"""Finds how much of a prompt the pool has, with about one lookup for a chunk.

A chunk's objects are saved and read together, so one of them stands for the rest. If another is missing all
the same, the load stops there, and the engine computes the chunk and saves it again. They take turns to be
asked for, so that a prompt which keeps hitting in the engine's own cache keeps all of them warm in the pool.
"""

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


class Reach(NamedTuple):
    """How far the engine and the pool get between them, in chunks."""

    hit: int  # Every group can go on from there.
    shared: int  # Where the hit would end if it needed no checkpoint.


class Search:
    """One request's lookups. The first begins at once."""

    def __init__(
        self, cache: Cache, layout: Layout, keys_of: Callable[[Part], list[bytes]], chunks: int, last: int
    ) -> None:
        """A hit may have up to `chunks` chunks, and up to `last` if it needs a checkpoint."""
        self._cache, self._layout, self._keys_of = cache, layout, keys_of
        self._longest = last if layout.has_checkpoints else chunks
        self._full = layout.keeping(Keeps.ALL)
        self._others = [group for group in layout.alike if group not in self._full]
        self.found: set[Part] = set()
        self.trouble: str | None = None  # Why the pool gave no answer for some key.
        self._asked: set[Part] = set()
        self._rechecks = 0
        self._reaches: dict[int, Reach] = {}

        # A chunk of which the pool has the window or the state was saved whole.
        checkpoint = self._checkpoint(last, 0)
        covered = {part.chunk for part in checkpoint}
        self._ask(checkpoint + self._wholes(chunk for chunk in range(chunks) if chunk not in covered))

    def is_answered(self, local_tokens: int, wait_until: float) -> bool:
        """Takes the search as far as it gets by then. The engine has `local_tokens` itself."""
        began = time.monotonic()
        while True:
            if not self._has_ended(min(wait_until, self._asked_at + GRACE_S)):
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
        else:
            parts = self._wholes(rest)
        return sorted(set(parts) - self._asked - self.found)

    def _next_missing(self, local_tokens: int) -> list[Part]:
        """The chunk that ends the hit, and one part of the checkpoint before it if that is missing too."""
        shared = self.reach(local_tokens).shared
        lacking = [part for part in self._checkpoint(shared, local_tokens) if part not in self.found]
        return self._wholes(range(shared, self._longest)[:1]) + lacking[:1]

    def _ask(self, parts: list[Part], *, is_recheck: bool = False) -> None:
        keys = [self._next_key(part) for part in parts]
        batches = range(0, len(keys), MAX_KEYS_PER_CALL)
        self._lookups: list[Transfer] = [self._cache.lookup(keys[n : n + MAX_KEYS_PER_CALL]) for n in batches]
        self._asking, self._asked_at, self._is_recheck = parts, time.monotonic(), is_recheck
        self._asked.update(parts)
        self._rechecks += is_recheck

    def _next_key(self, part: Part) -> bytes:
        keys = [key for one in self._like(part) for key in self._keys_of(one)]
        return keys[next(_turns(keys[0])) % len(keys)]

    def _like(self, part: Part) -> list[Part]:
        """The parts that are saved whenever this one is, and are of its kind."""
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
            self.found.update(self._like(part), *map(self._like, self._wholes([part.chunk])))
            self._reaches.clear()
        if self._is_recheck and "found" in outcomes:
            self._asked = set(self._asking)  # The older misses may have been saved with it.
        self.trouble = min(set(outcomes) - {"found", "miss"}, default=self.trouble)
        self._lookups = []


@functools.lru_cache(maxsize=1 << 16)  # More chunks than an engine's own cache holds.
def _turns(_first_key: bytes) -> Iterator[int]:
    """Servers begin at different objects, so that they do not all overlook the same missing one."""
    return itertools.count(random.getrandbits(16))
