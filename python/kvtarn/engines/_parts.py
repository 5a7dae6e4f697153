"""How a model's state is cut into objects, and which of them a hit needs.

vLLM divides a model's layers into groups, each with its own table of blocks. We cut a prompt into chunks of
whole blocks, and store each group's part of each chunk by itself, since the groups need different chunks.

The blocks after the last whole chunk are the *tail*. Each is stored by itself, under its own hash, so a tail
that grows saves only its new blocks, and no key ever changes its bytes.
"""

import enum
import math
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Any, NamedTuple

# Two groups that need the same tokens to go on from this one are taken to have the same window.
_FAR_TOKEN = 1_000_000_007


class Keeps(enum.Enum):
    """What a group needs in order to go on from a given token."""

    ALL = "every earlier token"
    WINDOW = "the last so many tokens"
    STATE = "one state, as it was at that very token"
    NOTHING = "only what a request has computed since its last whole block, and a hit ends with one"


@dataclass(frozen=True)
class Group:
    keeps: Keeps
    block_tokens: int
    specs: dict[str, Any]  # By layer. A stage of a pipeline may have none.


def chunk_tokens(groups: list[Group], wanted: int) -> int:
    """vLLM keeps a recurrent state only at a few boundaries between its blocks, so each must end a chunk."""
    block = math.lcm(*(group.block_tokens for group in groups))
    return block if any(group.keeps is Keeps.STATE for group in groups) else -(-wanted // block) * block


class Part(NamedTuple):
    """One group's blocks of one chunk, from `first` up to `end`, counted from the start of the prompt.

    It is the whole chunk, unless a window begins inside it, since vLLM may have freed the blocks before that,
    or it is one block of a tail.
    """

    chunk: int
    group: int
    first: int
    end: int


class Layout:
    """The scheduler's view of the groups."""

    def __init__(
        self,
        groups: list[Group],
        unneeded_tokens: list[Callable[[int], int]],
        wanted_tokens: int,
        hash_tokens: int,
    ) -> None:
        """`unneeded_tokens` says for each group how many leading tokens it can do without after so many."""
        self.groups = groups
        self.chunk_tokens = chunk_tokens(groups, wanted_tokens)
        self.block_tokens = math.lcm(*(group.block_tokens for group in groups))
        self.hash_tokens = hash_tokens
        self.has_checkpoints = bool(self.keeping(Keeps.WINDOW, Keeps.STATE))
        self._unneeded_tokens = unneeded_tokens
        alike: dict[tuple[Keeps, int, int], list[int]] = {}
        for index, group in enumerate(groups):
            shape = group.keeps, group.block_tokens, unneeded_tokens[index](_FAR_TOKEN)
            alike.setdefault(shape, []).append(index)
        # The groups that always need the same blocks, by the first of them.
        self.alike = {some[0]: some for some in alike.values()}

    def keeping(self, *kinds: Keeps) -> list[int]:
        return [index for index, group in enumerate(self.groups) if group.keeps in kinds]

    def whole(self, group: int, chunk: int) -> Part:
        size = self.chunk_tokens // self.groups[group].block_tokens
        return Part(chunk, group, chunk * size, (chunk + 1) * size)

    def tail(self, first_token: int, end_token: int) -> list[Part]:
        """In order, the blocks among these tokens that a tail could have in the chunk of the first.

        A hit that needs a checkpoint ends with a chunk. So does one that is shorter than a chunk: short
        prompts and misses are many, and would each cost the pool a call.
        """
        chunk, size = first_token // self.chunk_tokens, self.block_tokens
        if self.has_checkpoints or chunk == 0:
            return []
        last = min(end_token, (chunk + 1) * self.chunk_tokens - 1) // size
        widths = {group: size // self.groups[group].block_tokens for group in self.keeping(Keeps.ALL)}
        return [
            Part(chunk, group, block * width, (block + 1) * width)
            for block in range(first_token // size, last)
            for group, width in widths.items()
        ]

    def is_in_tail(self, part: Part) -> bool:
        return not self.has_checkpoints and part != self.whole(part.group, part.chunk)

    def end_token(self, part: Part) -> int:
        return part.end * self.groups[part.group].block_tokens

    def needed(self, group: int, chunks: int, local_tokens: int = 0) -> Iterator[Part]:
        """What a group needs to go on after so many chunks, beyond what the engine has. The last part
        first."""
        if self.groups[group].keeps is Keeps.NOTHING:
            return
        block_tokens = self.groups[group].block_tokens
        first = self._unneeded_tokens[group](chunks * self.chunk_tokens) // block_tokens
        for chunk in reversed(range(chunks)):
            part = self.whole(group, chunk)
            if part.end <= max(first, local_tokens // block_tokens):
                return
            yield part if first <= part.first else part._replace(first=first)
