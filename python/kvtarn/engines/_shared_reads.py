"""Restores of objects that several ranks of one server want, such that each crosses the link once.

The first rank to want an object fetches it into a shared slot (_shared_slots.py). Every rank, that one too,
copies it from there to its own buffer, and checks the copy against the writer's checksum. No rank has a fixed
share, so none waits for one that has not begun. If a fetcher gives up, dies or goes silent, the next rank to
notice fetches the object. A copy that is wrong, or a table that stays locked, has a rank fetch for itself.
"""

import collections
import enum
import threading
import time
from collections.abc import Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass, field
from typing import NamedTuple

from kvtarn import Buffer, Call, Client, ReadResult
from kvtarn.engines._shared_slots import PATIENCE_S, SharedSlots, Slot

# Other ranks' progress shows only in the table, which is read this often while there is a restore.
_POLL_S = 0.001
# One thread copies and checks about 100 Gbit/s.
_COPYING_THREADS = 4


class Hit(NamedTuple):
    """What a lookup found for one key."""

    answer: bytes = b""  # Opaque. It has the writer's checksum.
    # Until then, by time.monotonic() on the lookup's host, a restore need not look the key up again.
    reusable_until: float = 0

    def to_reuse(self, now: float) -> bytes:
        return self.answer if now < self.reusable_until else b""


class _Stage(enum.Enum):
    WANTED = "it has no slot"
    FOLLOWED = "some rank is fetching it into its slot"
    COPYING = "it is being copied from its slot"
    ALONE = "this rank is to fetch it straight into its buffer"
    FETCHING_ALONE = "it is doing so"
    VERIFIED = "it is in its buffer"


@dataclass(eq=False)
class _Object:
    index: int
    key: bytes
    buffer: Buffer
    hit: Hit
    readers: Sequence[int]
    stage: _Stage
    slot: Slot | None = None
    copy: Future[bool] | None = None

    @property
    def size(self) -> int:
        return sum(map(len, self.buffer)) if isinstance(self.buffer, list) else len(self.buffer)


@dataclass(eq=False)
class _Fetch:
    """One call to the pool. Each object goes to a slot, or to its own buffer if that is None."""

    call: Call[ReadResult]
    targets: list[tuple[_Object, Slot | None]]
    arrived: int = 0


@dataclass(eq=False)
class SharedRead:
    """Stands in for the Call of a restore."""

    objects: list[_Object]
    deadline: float
    _wake: threading.Event
    _changed: threading.Condition = field(default_factory=threading.Condition)

    # The rest is written by the thread of SharedReads.
    verified: int = 0  # How many leading objects are.
    stopped: tuple[int, str] | None = None  # The first object that cannot be had, and why.
    fetches: list[_Fetch] = field(default_factory=list)
    error: Exception | None = None
    ended: bool = False

    def done(self) -> bool:
        return self.ended

    def ready(self) -> int:
        return self.verified

    def wait_ready(self, count: int, timeout: float | None = None) -> int:
        with self._changed:
            self._changed.wait_for(lambda: self.ended or self.verified >= count, timeout)
        return self.verified

    def result(self) -> ReadResult:
        self.wait_ready(len(self.objects) + 1)
        if self.error is not None:
            raise self.error
        found = [one.index < self.verified for one in self.objects]
        return ReadResult(self.verified, None if all(found) else self.stopped[1], found)

    def cancel(self) -> None:
        self.deadline = 0
        self._wake.set()
        self.wait_ready(len(self.objects) + 1)

    def unfinished(self) -> list[_Object]:
        return self.objects[self.verified : self.stopped[0] if self.stopped else None]

    def stop(self, index: int, why: str) -> None:
        self.stopped = min(self.stopped or (index, why), (index, why))

    def announce(self) -> None:
        with self._changed:
            self._changed.notify_all()


class SharedReads:
    """Any thread may start a restore. A thread of its own carries them out, in the order of their starts."""

    def __init__(self, client: Client, slots: SharedSlots, timeout: float) -> None:
        self._client, self._slots, self._timeout = client, slots, timeout
        self._new: collections.deque[SharedRead] = collections.deque()
        self._reads: list[SharedRead] = []
        self._locked_out_since: float | None = None
        self._closed = False
        self._starting = threading.Lock()
        self._wake = threading.Event()
        self._copiers = ThreadPoolExecutor(_COPYING_THREADS, "kvtarn copier")
        self._thread = threading.Thread(target=self._run, name="kvtarn SharedReads", daemon=True)
        self._thread.start()

    def start(
        self,
        keys: Sequence[bytes],
        buffers: Sequence[Buffer],
        hits: Sequence[Hit],
        readers: Sequence[Sequence[int]],
    ) -> SharedRead:
        """A buffer is a memoryview of bytes, or a list of them. `readers` has, for each key, the ranks that
        are about to restore it too, if any."""
        objects = [
            _Object(index, key, buffer, hit, ranks, _Stage.WANTED if ranks and hit.answer else _Stage.ALONE)
            for index, (key, buffer, hit, ranks) in enumerate(zip(keys, buffers, hits, readers, strict=True))
        ]
        read = SharedRead(objects, time.monotonic() + self._timeout, self._wake)
        with self._starting:
            if self._closed:
                raise ValueError("this kvtarn client is closed")
            self._new.append(read)
        self._wake.set()
        return read

    def close(self) -> None:
        with self._starting:
            was_closed, self._closed = self._closed, True
        if not was_closed:
            self._wake.set()
            self._thread.join()
            self._copiers.shutdown()
            self._slots.close()

    def _run(self) -> None:
        while True:
            self._wake.clear()
            closed = self._closed
            self._reads += [self._new.popleft() for _ in range(len(self._new))]
            for read in self._reads:
                self._slots.show_life(now := time.monotonic())
                try:
                    if not closed and now < read.deadline and self._advance(read, now):
                        continue
                except Exception as error:  # A refused token, say. It is raised to the caller, as by a Call.
                    read.error = error
                self._end(read)
            self._reads = [read for read in self._reads if not read.ended]
            if closed:
                return
            self._wake.wait(_POLL_S if self._reads else None)

    def _advance(self, read: SharedRead, now: float) -> bool:
        """Returns whether there is more to do."""
        read.fetches = [fetch for fetch in read.fetches if self._collect(read, fetch, now)]
        for one in read.unfinished():
            self._watch_slot(one, now)
        self._fetch(read, now)
        self._count_verified(read)
        return bool(read.unfinished())

    def _collect(self, read: SharedRead, fetch: _Fetch, now: float) -> bool:
        """Passes on what has arrived, and returns whether the fetch goes on."""
        ended = fetch.call.done()  # Asked first, since more may be ready by the time it has ended.
        for one, slot in fetch.targets[fetch.arrived : fetch.call.ready()]:
            fetch.arrived += 1
            if slot is None:
                one.stage = _Stage.VERIFIED
            else:
                self._slots.mark_ready(slot, now)
        if ended and (missing := fetch.targets[fetch.arrived :]):
            for _, slot in missing:
                if slot is not None:
                    self._slots.discard(slot)
            read.stop(missing[0][0].index, fetch.call.result().stopped_by)
        return not ended

    def _watch_slot(self, one: _Object, now: float) -> None:
        if one.stage is _Stage.FOLLOWED:
            if self._slots.is_ready(one.slot):
                source = self._slots.memory(one.slot, one.size)
                one.copy = self._copiers.submit(
                    self._client.copy_verified, one.key, one.hit.answer, source, one.buffer
                )
                one.copy.add_done_callback(lambda _: self._wake.set())
                one.stage = _Stage.COPYING
            elif self._slots.is_lost(one.slot, now):
                one.stage = _Stage.WANTED
        elif one.stage is _Stage.COPYING and one.copy.done():
            if one.copy.result():
                self._slots.let_go(one.slot)
                one.stage = _Stage.VERIFIED
            else:
                # The slot was written to meanwhile, or the key holds another object than at the lookup.
                self._slots.discard(one.slot)
                one.stage = _Stage.ALONE

    def _fetch(self, read: SharedRead, now: float) -> None:
        targets = self._find_slots([one for one in read.unfinished() if one.stage is _Stage.WANTED], now)
        for one in read.unfinished():
            if one.stage is _Stage.ALONE:
                one.stage = _Stage.FETCHING_ALONE
                targets.append((one, None))
        if not targets:
            return
        targets.sort(key=lambda target: target[0].index)
        try:
            call = self._client.start_restore(
                [one.key for one, _ in targets],
                [one.buffer if slot is None else self._slots.memory(slot, one.size) for one, slot in targets],
                hits=[one.hit.to_reuse(now) for one, _ in targets],
                timeout=self._timeout,
            )
        except Exception:
            for _, slot in targets:
                if slot is not None:
                    self._slots.discard(slot)
            raise
        read.fetches.append(_Fetch(call, targets))

    def _find_slots(self, wanted: list[_Object], now: float) -> list[tuple[_Object, Slot | None]]:
        """Gives leading objects their slots, and returns those that this rank is to fetch."""
        taken = []
        if not wanted:
            return taken
        with self._slots.try_lock() as locked:
            self._locked_out_since = None if locked else self._locked_out_since or now
            for one in wanted if locked else ():
                one.slot = self._slots.follow(one.key, now)
                if one.slot is None:
                    one.slot = self._slots.take(one.key, one.readers, now)
                    if one.slot is None:
                        break
                    taken.append((one, one.slot))
                one.stage = _Stage.FOLLOWED
        if not locked and now - self._locked_out_since > PATIENCE_S:
            for one in wanted:
                one.stage = _Stage.ALONE
        return taken

    def _count_verified(self, read: SharedRead) -> None:
        before = read.verified
        while read.verified < len(read.objects) and read.objects[read.verified].stage is _Stage.VERIFIED:
            read.verified += 1
        if read.verified > before:
            read.announce()

    def _end(self, read: SharedRead) -> None:
        """Takes back the buffers. What other ranks were waiting for, one of them then fetches."""
        for fetch in reversed(read.fetches):
            fetch.call.cancel()
            for number, (_, slot) in enumerate(fetch.targets):
                if slot is not None and number >= fetch.call.ready():
                    self._slots.discard(slot)
                elif slot is not None and number >= fetch.arrived:
                    self._slots.mark_ready(slot, time.monotonic())
        for one in read.objects[read.verified :]:
            if one.copy is not None and not one.copy.cancel():
                one.copy.exception()  # Which waits for it.
            if one.slot is not None:
                self._slots.let_go(one.slot)
        if read.unfinished():
            read.stop(read.verified, "timeout")
        read.fetches, read.ended = [], True
        read.announce()
