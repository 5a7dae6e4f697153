"""Memory that the ranks of one server share, and the table that says which object each slot of it holds.

Nothing here is trusted. A rank copies an object out of its slot and checks the copy against the writer's
checksum, which it has from its own engine (_shared_reads.py). So a race on this table, or a rank that wakes
and writes to a slot that it has lost, costs a second fetch and never a wrong byte. For the same reason only
the taking of slots needs the lock.

The memory is a file with no name. Another process can open it only through /proc/PID/fd, which the kernel
allows to those who may also read that process's environment, and so its token.
"""

import contextlib
import fcntl
import hashlib
import mmap
import os
import uuid
from collections.abc import Callable, Hashable, Iterator, Mapping, Sequence
from typing import Any, NamedTuple, Self

# It need only cover what is on the link and being copied out: 10 ms at 400 Gbit/s, or 28 of DeepSeek-V3's
# chunks. The table is searched in Python, so small objects get fewer bytes and not more slots.
MEMORY_BYTES = 512 << 20
FEWEST_SLOTS, MOST_SLOTS = 4, 256
# How long a rank waits for another that shows no sign of life. Ranks run in step, and are seldom apart by
# more than a few milliseconds. If this is too short for a host, the price is bytes fetched twice.
PATIENCE_S = 0.5
# And for one that is alive, while no rank's fetch brings anything. It leaves most of the default timeout,
# and a chunk of DeepSeek-V3 takes this long only at 72 Mbit/s.
STALL_S = 2.0

_FREE, _FETCHING, _READY = range(3)


class Slot(NamedTuple):
    """One use of a slot, for one object."""

    index: int
    serial: int


class SharedSlots:
    """One rank's view. One thread uses it."""

    @classmethod
    def join(
        cls, rank: int, gather: Callable[[Any], list], object_bytes: Mapping[Hashable, int]
    ) -> tuple[Self | None, dict[Hashable, list[int]]]:
        """Every rank calls this at once, with a name and a size for each kind of object that it loads.
        Returns, for each kind that others on this host load too, all the ranks that do.

        `gather` gives a value to all the ranks, by the engine's own channel, and returns each one's.
        """
        kinds = gather(dict(object_bytes))
        shared = [n for own in kinds for kind, n in own.items() if sum(kind in other for other in kinds) > 1]
        if not shared:
            return None, {}
        slot_bytes = -(-max(shared) // mmap.PAGESIZE) * mmap.PAGESIZE
        count = min(max(MEMORY_BYTES // slot_bytes, FEWEST_SLOTS), MOST_SLOTS)
        size = count * slot_bytes + _table_bytes(count, len(kinds))

        # Each offers a file, and takes the first that it can open. That makes one for each host.
        name = f"kvtarn-{uuid.uuid4().hex}"
        with open(os.memfd_create(name, os.MFD_CLOEXEC | os.MFD_ALLOW_SEALING), "rb", buffering=0) as offered:
            os.fchmod(offered.fileno(), 0o600)
            os.ftruncate(offered.fileno(), size)
            fcntl.fcntl(offered, fcntl.F_ADD_SEALS, fcntl.F_SEAL_SHRINK | fcntl.F_SEAL_GROW)
            descriptor = taken = None
            for path, other in gather((f"/proc/{os.getpid()}/fd/{offered.fileno()}", name)):
                if (descriptor := _open(path, other)) is not None:
                    taken = other
                    break
            together = [n for n, other in enumerate(gather(taken)) if other == taken]
        if descriptor is None:
            return None, {}
        readers = {kind: [n for n in together if kind in kinds[n]] for kind in object_bytes}
        readers = {kind: ranks for kind, ranks in readers.items() if len(ranks) > 1}
        if not readers:
            os.close(descriptor)
            return None, {}
        return cls(descriptor, count, slot_bytes, rank, len(kinds)), readers

    def __init__(self, descriptor: int, count: int, slot_bytes: int, rank: int, ranks: int) -> None:
        self._descriptor, self._slot_bytes, self._rank, self._ranks = descriptor, slot_bytes, rank, ranks
        self._count = count
        self._memory = memoryview(mmap.mmap(descriptor, 0, mmap.MAP_SHARED | mmap.MAP_POPULATE))
        table = self._memory[count * slot_bytes :]

        def column(kind: str, length: int) -> memoryview:
            nonlocal table
            taken, table = table[: 8 * length], table[8 * length :]
            return taken.cast(kind)

        # For each slot.
        self._keys, self._serials, self._states, self._fetchers = (column("Q", count) for _ in range(4))
        self._changed_at = column("d", count)
        self._last_arrival = column("d", 1)
        # For each rank: when it last looked at the table, and whether slots are no longer kept for it.
        self._seen_at, self._absent = column("d", ranks), column("Q", ranks)
        # For each slot, and then each rank: whether that rank has yet to copy the object.
        self._wanted = table[: count * ranks]

    def close(self) -> None:
        os.close(self._descriptor)

    def memory(self, slot: Slot, size: int) -> memoryview:
        return self._memory[slot.index * self._slot_bytes :][:size]

    def show_life(self, now: float) -> None:
        self._seen_at[self._rank] = now

    @contextlib.contextmanager
    def try_lock(self) -> Iterator[bool]:
        """Never waits, since its holder may be paused. The kernel takes it from a holder that dies."""
        try:
            fcntl.flock(self._descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            yield False
            return
        try:
            yield True
        finally:
            fcntl.flock(self._descriptor, fcntl.LOCK_UN)

    # With the lock.

    def follow(self, key: bytes, now: float) -> Slot | None:
        """The slot into which some rank is fetching the object, or has just fetched it."""
        self._absent[self._rank] = False
        keys = self._keys.tolist()
        if (digest := _digest(key)) not in keys:
            return None
        index = keys.index(digest)
        slot, own = Slot(index, self._serials[index]), index * self._ranks + self._rank
        # This is no cache: a load that it served from long ago would say nothing of the pool's speed.
        is_old = self.is_ready(slot) and now - self._changed_at[index] > PATIENCE_S
        if is_old or self.is_lost(slot, now):
            self._keys[index] = 0
            return None
        self._wanted[own] = True
        return slot

    def take(self, key: bytes, readers: Sequence[int], now: float) -> Slot | None:
        """A slot for this rank to fetch the object into. It is then kept until `readers` have copied it."""
        index = min(range(self._count), key=lambda index: self._cost(index, now))
        if self._cost(index, now)[0] == _IN_USE:
            return None
        for rank in range(self._ranks):
            if self._states[index] == _READY and self._wanted[index * self._ranks + rank]:
                self._absent[rank] = True  # So that it costs the others one wait, and not one for each slot.
            self._wanted[index * self._ranks + rank] = rank in readers
        self._serials[index] += 1
        self._changed_at[index] = now
        self._keys[index], self._fetchers[index], self._states[index] = _digest(key), self._rank, _FETCHING
        return Slot(index, self._serials[index])

    def _cost(self, index: int, now: float) -> tuple[int, float]:
        """Of reusing a slot, and when its object arrived."""
        state, ready_at = self._states[index], self._changed_at[index]
        if state == _FREE:
            return _UNUSED, 0
        if state == _FETCHING:
            return _ABANDONED if self._is_abandoned(index, now) else _IN_USE, 0
        wanted = self._wanted[index * self._ranks : (index + 1) * self._ranks]
        if not any(wants and not absent for wants, absent in zip(wanted, self._absent, strict=True)):
            return _UNUSED, ready_at
        return _OVERDUE if now - ready_at > PATIENCE_S else _IN_USE, ready_at

    # Without it.

    def is_ready(self, slot: Slot) -> bool:
        return self._holds(slot) and self._states[slot.index] == _READY

    def is_lost(self, slot: Slot, now: float) -> bool:
        """Whether the object will never be ready there."""
        state = self._states[slot.index]
        if not self._holds(slot) or state == _FREE:
            return True
        return state == _FETCHING and (self._keys[slot.index] == 0 or self._is_abandoned(slot.index, now))

    def mark_ready(self, slot: Slot, now: float) -> None:
        if self._holds(slot):
            self._changed_at[slot.index] = self._last_arrival[0] = now
            self._states[slot.index] = _READY

    def discard(self, slot: Slot) -> None:
        if self._holds(slot):
            self._keys[slot.index], self._states[slot.index] = 0, _FREE

    def let_go(self, slot: Slot) -> None:
        """This rank has copied the object, or no longer wants it."""
        if self._holds(slot):
            self._wanted[slot.index * self._ranks + self._rank] = False

    def _holds(self, slot: Slot) -> bool:
        return self._serials[slot.index] == slot.serial

    def _is_abandoned(self, index: int, now: float) -> bool:
        fetcher = self._fetchers[index] % self._ranks
        stalled = now - max(self._changed_at[index], self._last_arrival[0]) > STALL_S
        return fetcher != self._rank and (stalled or now - self._seen_at[fetcher] > PATIENCE_S)


# Slots are reused in this order. An abandoned one comes late, since its fetcher may wake and write to it.
_UNUSED, _OVERDUE, _ABANDONED, _IN_USE = range(4)


def _table_bytes(count: int, ranks: int) -> int:
    return 8 * (5 * count + 1 + 2 * ranks) + count * ranks


def _digest(key: bytes) -> int:
    """Never zero, which stands for no key."""
    return int.from_bytes(hashlib.blake2b(key, digest_size=8).digest()) | 1


def _open(path: str, name: str) -> int | None:
    """On another host, or in another container, the same path is another file or none."""
    try:
        if os.readlink(path) == f"/memfd:{name} (deleted)":
            return os.open(path, os.O_RDWR | os.O_CLOEXEC)
    except OSError:
        pass
    return None
