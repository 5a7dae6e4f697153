"""What the calls take and return."""

import enum
from dataclasses import dataclass, field
from typing import Any, Literal, NamedTuple, TypeAlias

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


class RestoreReport(NamedTuple):
    """Where a restore's time went, in seconds, and where its bytes came from. str() gives it as one line.

    Each moment counts once, for what the first unfinished buffer was waiting for.
    """

    lookup: float = 0
    """For the metadata servers."""
    writers: float = 0
    """For puts that were under way, with `wait`."""
    queue: float = 0
    """In line for this server's link, or for another rank's read."""
    near: float = 0
    """Asking for near copies, and taking them."""
    memory: float = 0
    """Reading from the nodes' memory."""
    ssd: float = 0
    """Reading from their SSDs."""
    copying: float = 0
    """Unpacking or copying what had been read."""
    near_bytes: int = 0
    """As stored, so packed, as are the next two. A byte that was read twice counts twice."""
    memory_bytes: int = 0
    ssd_bytes: int = 0
    slowest_node: str | None = None
    """The address of the node that has the largest part of `memory` and `ssd`, if any was read."""
    slowest_node_time: float = 0
    """That part."""

    def times(self) -> dict[str, float]:
        """The first seven fields, which add up to the whole call."""
        return dict(zip(self._fields[:7], self[:7], strict=True))

    def __str__(self) -> str:
        parts = []
        for name, seconds in self.times().items():
            size = getattr(self, f"{name}_bytes", 0)
            if seconds or size:
                parts.append(f"{name} {1e3 * seconds:.1f} ms" + (f" for {size / 1e6:.1f} MB" if size else ""))
        if self.slowest_node:
            parts.append(f"slowest node {self.slowest_node} with {1e3 * self.slowest_node_time:.1f} ms")
        return ", ".join(parts)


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
    report: RestoreReport = field(default=RestoreReport(), repr=False, compare=False)
    """After a restore: where its time went."""
