"""What the calls take and return."""

import enum
from dataclasses import dataclass, field
from typing import Any, Literal, TypeAlias

Key: TypeAlias = str | bytes
"""1 to 512 bytes. A str stands for its UTF-8 bytes."""

Buffer: TypeAlias = Any
"""The memory of one object: anything contiguous with the buffer protocol (bytes, bytearray, memoryview, mmap,
a NumPy array), a contiguous CPU tensor of any dtype, or a list of such pieces, which are taken end to end."""

StopReason: TypeAlias = Literal["miss", "timeout", "unavailable", "overloaded", "corrupt", "size"]


class PutResult(enum.Enum):
    """How the put of one key ended."""

    STORED = "stored"
    """Saved: every replica is sealed and published."""
    EXISTS = "exists"
    """Another put of this key was published. These bytes will never be seen."""
    REFUSED = "refused"
    """The pool is overloaded or out of reach. These bytes will never be seen."""
    UNKNOWN = "unknown"
    """The outcome was lost. These bytes may or may not be seen."""

    @property
    def cached(self) -> bool:
        """Whether the key is now in the pool, whoever put it there."""
        return self in (PutResult.STORED, PutResult.EXISTS)


@dataclass(frozen=True, slots=True)
class ReadResult:
    """How far a restore or a lookup got."""

    count: int
    """How many leading keys were found. After a restore, their buffers are filled and verified."""
    stopped_by: StopReason | None
    """Why it went no further, or None if every key was found."""
    found: list[bool] = field(repr=False)
    """The answer for each key. A buffer that is not marked here may hold anything."""
    being_written: list[bool] = field(default_factory=list, repr=False, compare=False)
    """After a lookup, for each key: whether it missed while a put of it was under way."""
    in_memory: int = field(default=0, repr=False, compare=False)
    """After a lookup or a probe: how many of the first `count` keys need no disk."""
