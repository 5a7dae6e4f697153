"""Moves chunks between an engine's blocks and the pool, with a thread for each direction.

The engine's thread only hands over work and collects results. Chunks pass through a ring in host memory, or
through a placer's room on the device. So the pool never touches the engine's blocks, and a block receives
only bytes that were verified. Nothing here depends on an engine, so that it can be tested and timed without
one.
"""

import collections
import itertools
import threading
import time
from dataclasses import dataclass, field
from typing import Generic, TypeVar

import torch

from kvtarn import _native
from kvtarn.engines._cache import Cache, Transfer
from kvtarn.engines._metrics import Tally
from kvtarn.engines._paged import Chunk, Mark, Ring
from kvtarn.engines._placer import Placer
from kvtarn.engines._race import MARGIN_S, Race

Job = TypeVar("Job")
Result = TypeVar("Result")

# While calls are in flight, a thread looks this often for news from the calls that it is not waiting on.
_POLL_S = 0.001
# While near copies are pinned, an idle loader looks this often for pages that their keeper has given back.
_PINS_POLL_S = 0.05


class _Thread(Generic[Job, Result]):
    """Takes jobs from the engine's thread, and leaves results for it. Subclasses do the work, in _turn()."""

    def __init__(self, cache: Cache, ring: Ring, tally: Tally) -> None:
        self._cache, self._ring, self._tally = cache, ring, tally
        self._new: collections.deque[Job] = collections.deque()
        self._results: collections.deque[Result] = collections.deque()
        self._news = threading.Event()
        self._closed = False
        self._error: BaseException | None = None
        self._thread = threading.Thread(target=self._run, name=f"kvtarn {type(self).__name__}", daemon=True)
        self._thread.start()

    def start(self, job: Job) -> None:
        self._new.append(job)
        self._news.set()

    def take_results(self) -> list[Result]:
        """Raises if the thread has died, as of a device's error. Requests would otherwise wait for ever."""
        if self._error is not None:
            raise RuntimeError(f"{self._thread.name} has stopped") from self._error
        return [self._results.popleft() for _ in range(len(self._results))]

    def close(self) -> None:
        self._closed = True
        self._news.set()
        self._thread.join()

    def _run(self) -> None:
        try:
            with torch.inference_mode(), self._ring.in_use_by_this_thread():
                while True:
                    self._news.clear()
                    if self._closed:
                        return
                    self._turn([self._new.popleft() for _ in range(len(self._new))])
        except BaseException as error:
            self._error = error

    def _turn(self, new: list[Job]) -> None:
        """Does what can be done, and then waits a little, or for news if nothing is in flight."""
        raise NotImplementedError


@dataclass(eq=False)
class Load:
    """Chunks to put in place, in order. Until its result is taken, nothing else may use their blocks."""

    request: str | None  # None for a probe, which wants no blocks, and only measures the pool's speed.
    chunks: list[Chunk]
    # Steps that were queued before this mark may still write the blocks, for an earlier owner.
    blocks_free: Mark
    race: Race | None = None  # If the engine may compute the chunks instead.

    # The rest is the loader's.
    began: float = field(default_factory=time.monotonic)
    placed: int = 0  # How many leading chunks are in their blocks.
    asked: int = 0
    total_bytes: int = 0
    bytes_left: int = 0
    advanced: float = 0  # When it last asked for a chunk, or placed one.
    served_s: float = 0  # How long it has been first in line.
    borrows: bool = True  # Until a near copy has failed on the device. The client then verifies the rest.
    outcome: str | None = None  # "whole", or why not.
    transfers: list[Transfer] = field(default_factory=list)


@dataclass
class LoadResult:
    load: Load
    # For all loads since the last result, how long the loader was busy for each byte that arrived.
    seconds_per_byte: float | None
    ended: float = field(default_factory=time.monotonic)


@dataclass(eq=False)
class _Read:
    """One call to the pool, for some of a load's chunks."""

    load: Load
    transfer: Transfer
    # For each chunk not yet in place: its slot, and how many of the call's objects must be ready.
    waiting: collections.deque[tuple[int, int]]
    loans: _native.Loans | None
    placed_objects: int = 0


class Loader(_Thread[Load, LoadResult]):
    """Asks for a load's chunks a few at a time, and puts each in place while the next ones arrive.

    The ring's slots go to the load with the fewest bytes left. The pool serves a client's calls in the order
    in which they were made, so a short load would still wait for what a long one has asked for. The long
    one's calls are therefore cancelled, and made again behind the short one's; the chunks that had arrived
    are kept. A load that has waited for `patience_s` is passed no more.
    """

    STALL_S = 0.25

    def __init__(
        self, cache: Cache, ring: Ring, tally: Tally, patience_s: float, placer: Placer | None = None
    ) -> None:
        self._patience_s, self._placer = patience_s, placer
        self._loads: list[Load] = []
        self._reads: list[_Read] = []  # In the order in which they were made.
        self._clock = time.monotonic()
        self._busy_s, self._arrived_bytes = 0.0, 0
        super().__init__(cache, ring, tally)

    def close(self) -> None:
        super().close()
        if self._placer and self._error is None:
            self._placer.close()

    def _turn(self, new: list[Load]) -> None:
        if self._placer:
            self._placer.follow_regions()
        self._count_time()
        for load in new:
            load.total_bytes = load.bytes_left = sum(map(self._ring.size_of, load.chunks))
            for other in self._loads:
                if self._rank(load) < self._rank(other) and other.bytes_left > 2 * load.bytes_left:
                    self._withdraw(other)
            self._loads.append(load)
        self._ask()
        # A chunk of each load a turn, or a call's with a placer, so that emptied slots are soon used again.
        placed = [self._place_next(load) for load in self._loads]
        self._count_time()
        for load in [load for load in self._loads if self._has_ended(load)]:
            self._finish(load)

        if any(placed) or (self._loads and not self._reads):
            return
        if not self._reads:
            self._news.wait(_PINS_POLL_S if self._placer and self._placer.has_pins() else None)
        elif (oldest := self._reads[0]).load.blocks_free.reached():
            oldest.transfer.call.wait_ready(oldest.waiting[0][1], _POLL_S)
        else:
            self._news.wait(_POLL_S)

    def _count_time(self) -> None:
        elapsed, self._clock = time.monotonic() - self._clock, time.monotonic()
        if self._reads and self._reads[0].load.blocks_free.reached():
            self._busy_s += elapsed
            self._reads[0].load.served_s += elapsed

    def _rank(self, load: Load) -> tuple[int, float]:
        if load.request is None:
            return 2, load.began
        return (0, load.began) if self._clock - load.began > self._patience_s else (1, load.bytes_left)

    def _ask(self) -> None:
        """A load has at most two calls, of a quarter of the ring each, so one that stalls leaves room for
        others. Unless it has stalled, those wait until it has asked for all that it needs."""
        free, batch = self._ring.free, max(1, self._ring.slots // 4)
        for load in sorted(self._loads, key=self._rank):
            while load.asked < len(load.chunks) and load.asked - load.placed <= batch:
                shared, alike = next(
                    itertools.groupby(load.chunks[load.asked : load.asked + batch], self._ring.is_shared)
                )
                chunks = list(alike)
                if len(free) < len(chunks):
                    return
                keys, buffers, waiting = [], [], collections.deque()
                for chunk in chunks:
                    slot = free.pop()
                    keys += self._ring.keys(chunk)
                    buffers += self._ring.objects(chunk, slot)
                    waiting.append((slot, len(keys)))
                loans = self._placer.new_loans() if self._placer and load.borrows else None
                transfer = self._cache.load(
                    keys, buffers, wait=self._wait_s(load), shared=shared, _loans=loans
                )
                self._reads.append(_Read(load, transfer, waiting, loans))
                load.transfers.append(transfer)
                load.asked += len(chunks)
                load.advanced = self._clock
            if load.asked < len(load.chunks) and self._clock - load.advanced < self.STALL_S:
                return

    def _wait_s(self, load: Load) -> float:
        """One object of a chunk stood for the rest in its lookup, and those may still be on their way."""
        return self._patience_s if load.race is None else min(load.race.recompute_s, MARGIN_S / 2)

    def _place_next(self, load: Load) -> bool:
        read = next((read for read in self._reads if read.load is load), None)
        if read is None or not load.blocks_free.reached():
            return False
        slot, objects = read.waiting[0]
        ended = read.transfer.done()  # Asked first, since more may be ready by the time it has ended.
        if (ready := read.transfer.call.ready()) < objects:
            if ended and not read.transfer.cancelled:
                load.outcome = read.transfer.stopped_by()
            return False
        if self._placer:
            slots = [slot for slot, objects in read.waiting if objects <= ready]
            chunks = list(zip(slots, load.chunks[load.placed : load.placed + len(slots)], strict=True))
            placed = self._placer.place(chunks, read.loans, read.placed_objects)
            for _ in range(placed):
                self._count_placed(read)
            if placed < len(chunks):
                load.borrows = False
                self._drop_reads(load)
            return True
        if (chunk := load.chunks[load.placed]).blocks:
            self._ring.empty(slot, chunk)
        self._count_placed(read)
        return True

    def _count_placed(self, read: _Read) -> None:
        load = read.load
        size = self._ring.size_of(load.chunks[load.placed])
        load.placed += 1
        load.advanced = self._clock
        load.bytes_left -= size
        self._arrived_bytes += size
        slot, read.placed_objects = read.waiting.popleft()
        self._ring.free.append(slot)
        if not read.waiting:
            read.transfer.result()
            self._reads.remove(read)

    def _has_ended(self, load: Load) -> bool:
        if load.placed == len(load.chunks):
            load.outcome = "whole"
        elif load.outcome is None and load.race is not None:
            placed = 1 - load.bytes_left / load.total_bytes
            load.race.note_arrived(placed + self._bytes_of_next(load) / load.total_bytes, load.served_s)
            if load.race.is_lost(placed, load.served_s):
                load.outcome = "slower"
        return load.outcome is not None

    def _bytes_of_next(self, load: Load) -> float:
        """What has arrived of the first chunk that is not in place."""
        read, chunk = (
            next((read for read in self._reads if read.load is load), None),
            load.chunks[load.placed],
        )
        if read is None:
            return 0
        lacking = max(0, read.waiting[0][1] - read.transfer.call.ready())
        return self._ring.size_of(chunk) * (1 - lacking / len(self._ring.keys(chunk)))

    def _withdraw(self, load: Load) -> None:
        """Cancels the load's calls, latest first so that none of them is served meanwhile."""
        for read in reversed(self._reads):
            if read.load is load:
                read.transfer.cancel()
        while load.outcome is None and self._place_next(load):
            pass
        self._drop_reads(load)

    def _drop_reads(self, load: Load) -> None:
        for read in [read for read in reversed(self._reads) if read.load is load]:
            read.transfer.cancel()
            self._ring.free += [slot for slot, _ in read.waiting]
            self._reads.remove(read)
        load.asked = load.placed

    def _finish(self, load: Load) -> None:
        self._withdraw(load)
        self._loads.remove(load)
        speed = None
        if load.outcome in ("whole", "slower", "timeout"):
            speed = self._busy_s / max(self._arrived_bytes, self._ring.size_of(load.chunks[0]))
            self._busy_s, self._arrived_bytes = 0.0, 0
        self._tally.add("bytes", "loaded", load.total_bytes - load.bytes_left)
        if load.request is not None:
            self._tally.add("loads", load.outcome)
            self._tally.add("wait_seconds", "load", time.monotonic() - load.began)
        self._results.append(LoadResult(load, speed))


@dataclass(eq=False)
class Save:
    """Chunks to store, in the prompt's order. Their blocks must not change until it comes back as a
    result."""

    number: int
    chunks: list[Chunk]
    prefix: list[bytes]  # The keys that come before these in the prompt.
    computed: Mark

    # Set once every chunk is in the pool, refused or dropped.
    ended: threading.Event = field(default_factory=threading.Event)
    # The rest is the saver's.
    began: float = field(default_factory=time.monotonic)
    copied: int = 0
    calls: int = 0


class Saver(_Thread[Save, Save]):
    """Copies chunks to the ring as soon as they are computed, and publishes them from there.

    When the ring is full, chunks wait in their blocks: for `patience_s` at most, or until the engine needs
    the blocks. Then they are dropped, which costs only a later miss.
    """

    def __init__(self, cache: Cache, ring: Ring, tally: Tally, patience_s: float) -> None:
        self._patience_s = patience_s
        self._saves: collections.deque[Save] = collections.deque()
        self._calls: list[tuple[Save, Transfer, list[int], list[int]]] = []  # With slots and objects' sizes.
        self._drop_before = 0.0
        super().__init__(cache, ring, tally)

    def drop_what_finds_no_room(self) -> None:
        self._drop_before = time.monotonic()
        self._news.set()

    def wait_for(self, save: Save) -> None:
        while not save.ended.wait(0.1) and self._thread.is_alive():
            pass

    def wait_until_copied(self, save: Save) -> None:
        """Until it reads its blocks no more."""
        while save.copied < len(save.chunks) and self._thread.is_alive():
            time.sleep(_POLL_S)

    def _turn(self, new: list[Save]) -> None:
        self._saves += new
        self._collect()
        if self._saves and self._ring.free:
            self._publish_some(self._saves[0])
        too_old = max(self._drop_before, time.monotonic() - self._patience_s)
        while self._saves:
            save = self._saves[0]
            if save.copied < len(save.chunks) and (self._ring.free or save.began > too_old):
                break
            if dropped := sum(len(self._ring.keys(chunk)) for chunk in save.chunks[save.copied :]):
                self._tally.add("saved_objects", "dropped", dropped)
            save.copied = len(save.chunks)
            self._results.append(self._saves.popleft())
            self._end_if_stored(save)

        if not (self._saves and self._ring.free):
            self._news.wait(2 * _POLL_S if self._calls else None)

    def _publish_some(self, save: Save) -> None:
        count = min(len(self._ring.free), max(1, self._ring.slots // 4))
        chunks = save.chunks[save.copied : save.copied + count]
        if not chunks:
            return
        save.computed.wait()
        keys, buffers, slots = [], [], []
        for chunk in chunks:
            slots.append(self._ring.free.pop())
            self._ring.fill(slots[-1], chunk)
            keys += self._ring.keys(chunk)
            buffers += self._ring.objects(chunk, slots[-1])
        transfer = self._cache.save(keys, buffers, save.prefix, self._ring.layout(chunks))
        self._calls.append((save, transfer, slots, [len(buffer) for buffer in buffers]))
        save.prefix += keys
        save.copied += len(chunks)
        save.calls += 1

    def _collect(self) -> None:
        for call in [call for call in self._calls if call[1].done()]:
            save, transfer, slots, sizes = call
            self._calls.remove(call)
            self._ring.free += slots
            transfer.count_saves(self._tally, sizes)
            self._cache.count_packing(self._tally)
            save.calls -= 1
            self._end_if_stored(save)

    def _end_if_stored(self, save: Save) -> None:
        if save.copied == len(save.chunks) and save.calls == 0:
            self._tally.add("wait_seconds", "save", time.monotonic() - save.began)
            save.ended.set()
