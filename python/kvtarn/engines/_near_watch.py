"""Follows which chunks of a server's prompts have near copies, for routers. It needs no engine.

A router counts a prompt's leading blocks, and drops news of a block whose parent it does not know. So a chunk
is announced only after the one before it, and is withdrawn before it.
"""

import collections
import itertools
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from typing import Generic, NamedTuple, TypeVar

from kvtarn import MAX_KEYS_PER_CALL, ReadResult

Label = TypeVar("Label")

# In one sweep, so many chunks are looked for among the near copies, which costs no message. So many more are
# asked of the pool, since a near copy is of no use once the pool has lost its object.
NEAR_CHECKS = 4096
POOL_CHECKS = 64


class Prompt(NamedTuple, Generic[Label]):
    keys: Sequence[bytes]  # One for each chunk.
    # Tells routers of the chunks in a range. For each it returns what withdrawing it will need.
    announce: Callable[[range], Sequence[Label]]
    until: float  # Its saves have ended by then.


@dataclass(slots=True)
class _Chunk(Generic[Label]):
    label: Label
    parent: bytes | None
    children: set[bytes] = field(default_factory=set)


class NearWatch(Generic[Label]):
    """For one thread."""

    def __init__(
        self, probe: Callable[..., ReadResult | None], withdraw: Callable[[list[Label]], None]
    ) -> None:
        self._probe, self._withdraw = probe, withdraw
        self._prompts: list[tuple[Prompt[Label], int]] = []  # Each with its first chunk that was not near.
        self._announced: dict[bytes, _Chunk[Label]] = {}
        # What the present rounds of the two checks have yet to reach.
        self._rounds: dict[bool, collections.deque[bytes]] = collections.defaultdict(collections.deque)

    def add(self, prompt: Prompt[Label]) -> None:
        if prompt.keys:
            self._prompts.append((prompt, 0))

    def announce(self, now: float) -> None:
        """Looks at the prompts that have chunks which may yet come near. Most cost one key of one probe."""
        prompts, self._prompts = self._prompts[-MAX_KEYS_PER_CALL:], []
        if not prompts or not (found := self._probe([one.keys[chunk] for one, chunk in prompts], near=True)):
            return
        for (prompt, chunk), has_come in zip(prompts, found.found, strict=True):
            end = self._announce(prompt) if has_come else chunk
            if end < len(prompt.keys) and now < prompt.until:
                self._prompts.append((prompt, end))

    def sweep(self) -> None:
        """Checks the next announced chunks."""
        near, pool = self._next_keys(NEAR_CHECKS, near=True), self._next_keys(POOL_CHECKS, near=False)
        gone: list[bytes] = []
        if near:
            found = self._probe(near, near=True)
            gone += near if found is None else _missing(near, found)
        # A pool that is in trouble says nothing about a key.
        if pool and (found := self._probe(pool)) and found.stopped_by == "miss":
            gone += _missing(pool, found)
        self._drop(gone)

    def withdraw_all(self) -> None:
        self._drop(list(self._announced))

    def _announce(self, prompt: Prompt[Label]) -> int:
        """Gives how many of its leading chunks have now been announced."""
        keys = prompt.keys
        first = sum(1 for _ in itertools.takewhile(self._announced.__contains__, keys))
        wanted = keys[first : first + MAX_KEYS_PER_CALL]
        found = self._probe(wanted, near=True) if wanted else None
        chunks = range(first, first + (found.count if found else 0))
        for chunk, label in zip(chunks, prompt.announce(chunks) if chunks else (), strict=True):
            parent = keys[chunk - 1] if chunk else None
            self._announced[keys[chunk]] = _Chunk(label, parent)
            if parent is not None:
                self._announced[parent].children.add(keys[chunk])
        return chunks.stop

    def _next_keys(self, count: int, *, near: bool) -> list[bytes]:
        waiting = self._rounds[near]
        if not waiting:
            waiting.extend(self._announced)
        keys = (waiting.popleft() for _ in range(min(count, len(waiting))))
        return [key for key in keys if key in self._announced]

    def _drop(self, keys: list[bytes]) -> None:
        """With all that follows them."""
        labels: list[Label] = []
        for key in filter(self._announced.__contains__, keys):
            if (parent := self._announced[key].parent) is not None:
                self._announced[parent].children.remove(key)
            family = [self._announced.pop(key)]
            for chunk in family:
                family += map(self._announced.pop, chunk.children)
            labels += (chunk.label for chunk in reversed(family))
        if labels:
            self._withdraw(labels)


def _missing(keys: list[bytes], result: ReadResult) -> Iterable[bytes]:
    return (key for key, found in zip(keys, result.found, strict=True) if not found)
