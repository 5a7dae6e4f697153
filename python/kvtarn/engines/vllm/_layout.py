"""How a model's state is cut into objects, and which of them a hit needs.

vLLM divides a model's layers into groups, each with its own table of blocks. We cut a prompt into chunks of
whole blocks, and store each group's part of each chunk by itself, since the groups need different chunks.
"""

import enum
import math
import struct
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Any, NamedTuple, NoReturn

from vllm.v1.kv_cache_interface import KVCacheConfig


class Keeps(enum.Enum):
    """What a group needs in order to go on from a given token."""

    ALL = "every earlier token"
    WINDOW = "the last so many tokens"
    STATE = "one state, as it was at that very token"


# vLLM's classes, by exact name: their subclasses keep less, or keep it elsewhere. In 0.36 a group's manager
# says what it keeps. In 0.32 the layers' spec does.
_KEEPS = {
    "FullAttentionManager": Keeps.ALL,
    "SlidingWindowManager": Keeps.WINDOW,
    "ChunkedLocalAttentionManager": Keeps.WINDOW,
    "MambaManager": Keeps.STATE,
}
_SPECS = {
    "AttentionSpec": None,
    "FullAttentionSpec": Keeps.ALL,
    "MLAAttentionSpec": Keeps.ALL,
    "SlidingWindowSpec": Keeps.WINDOW,
    "SlidingWindowMLASpec": Keeps.WINDOW,
    "ChunkedLocalAttentionSpec": Keeps.WINDOW,
    "MambaSpec": Keeps.STATE,
}


@dataclass(frozen=True)
class Group:
    keeps: Keeps
    block_tokens: int
    specs: dict[str, Any]  # By layer. A stage of a pipeline may have none.


def groups_of(kv_cache: KVCacheConfig) -> list[Group]:
    """Refuses a model whose state would not be stored in full."""
    if not kv_cache.kv_cache_groups:
        refuse("no cache")
    groups = []
    for index, group in enumerate(kv_cache.kv_cache_groups):
        if hasattr(group, "manager_config"):
            specs, block_tokens = group.kv_cache_specs, group.block_size
            keeps, kinds = _keeps(group.manager_cls), specs.values()
        else:
            spec, block_tokens = group.kv_cache_spec, group.kv_cache_spec.block_size
            specs = getattr(spec, "kv_cache_specs", None) or dict.fromkeys(group.layer_names, spec)
            kinds = list(specs.values()) or [spec]
            keeps = _SPECS.get(type(kinds[0]).__name__)
        for spec in kinds:
            if type(spec).__name__ not in _SPECS or keeps is None:
                refuse(f"layers of type {type(spec).__name__}")
        if index not in kv_cache.prefix_cacheable_group_ids or group.host_resident:
            refuse("layers whose state vLLM does not offer to a cache")
        groups.append(Group(keeps, block_tokens, specs))
    return groups


def _keeps(manager: type) -> Keeps:
    return _KEEPS.get(manager.__name__) or refuse(f"layers that a {manager.__name__} keeps")


def refuse(what: str) -> NoReturn:
    raise ValueError(f"kvtarn cannot store this model's state in full: it has {what}")


def chunk_tokens(groups: list[Group], wanted: int) -> int:
    """vLLM keeps a recurrent state only at a few boundaries between its blocks, so each must end a chunk."""
    block = math.lcm(*(group.block_tokens for group in groups))
    return block if any(group.keeps is Keeps.STATE for group in groups) else -(-wanted // block) * block


class Part(NamedTuple):
    """One group's blocks of one chunk, from `first` up to `end`, counted from the start of the prompt.

    It is the whole chunk, unless a window begins inside it. vLLM may have freed the blocks before that.
    """

    chunk: int
    group: int
    first: int
    end: int


class Layout:
    """The scheduler's view of the groups."""

    def __init__(
        self, groups: list[Group], managers: list[Any], wanted_tokens: int, hash_tokens: int
    ) -> None:
        for group, manager in zip(groups, managers, strict=True):
            if _keeps(type(manager)) is not group.keeps or manager.block_size != group.block_tokens:
                refuse(f"layers that a {type(manager).__name__} keeps in a way that is not known")
        self.groups = groups
        self.chunk_tokens = chunk_tokens(groups, wanted_tokens)
        self.block_tokens = math.lcm(*(group.block_tokens for group in groups))
        self.hash_tokens = hash_tokens
        self._unneeded_tokens: list[Callable[[int], int]] = [m.get_num_skipped_tokens for m in managers]

    def keeping(self, *kinds: Keeps) -> list[int]:
        return [index for index, group in enumerate(self.groups) if group.keeps in kinds]

    def whole(self, group: int, chunk: int) -> Part:
        size = self.chunk_tokens // self.groups[group].block_tokens
        return Part(chunk, group, chunk * size, (chunk + 1) * size)

    def needed(self, group: int, chunks: int, local_tokens: int = 0) -> Iterator[Part]:
        """What a group needs to go on after so many chunks, beyond what the engine has. The last part
        first."""
        block_tokens = self.groups[group].block_tokens
        first = self._unneeded_tokens[group](chunks * self.chunk_tokens) // block_tokens
        for chunk in reversed(range(chunks)):
            part = self.whole(group, chunk)
            if part.end <= max(first, local_tokens // block_tokens):
                return
            yield part if first <= part.first else part._replace(first=first)

    def possible(self, chunks: int) -> list[Part]:
        """Every part that a hit of up to so many chunks could need."""
        parts = set()
        for group in range(len(self.groups)):
            for chunk in range(chunks):
                first = self._unneeded_tokens[group]((chunk + 1) * self.chunk_tokens)
                oldest = self.whole(group, min(chunk, first // self.chunk_tokens))
                for part in (oldest, self.whole(group, chunk)):
                    start = max(part.first, first // self.groups[group].block_tokens)
                    if start < part.end:
                        parts.add(Part(part.chunk, group, start, part.end))
        return sorted(parts)

    def name(self, block_hashes: list[bytes], part: Part) -> bytes:
        """From vLLM's own chained hash, which also covers the LoRA adapter, images and cache salt."""
        prefix = block_hashes[(part.chunk + 1) * self.chunk_tokens // self.hash_tokens - 1]
        return prefix + struct.pack("<HH", part.group, part.end - part.first)
