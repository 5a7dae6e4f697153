"""Takes chunks to a GPU's blocks with kernels of our own, straight from near copies where it can.

An object comes either from its slot of the ring, where the client has verified it, or from a near copy that
the client has only lent. That may change at any time. So it is copied to the device first, and is verified,
unpacked and put in its blocks from there (_kernels.cu). A block receives only bytes that were verified.
"""

import math
import struct
from collections.abc import Sequence
from typing import NamedTuple

import torch

from kvtarn import _native
from kvtarn.engines._cuda import LANES, Cuda
from kvtarn.engines._paged import BlockGroup, Chunk, Ring
from kvtarn.engines._pins import Pins, within_windows

# These six are as in _kernels.cu.
_OBJECT = struct.Struct("<19Q168x")
_MOST_PIECES = 8
_SUMMED_BYTES = 256 << 10
_TILE_BYTES = 4096
_SLACK_BYTES = 16
_WORD_BYTES = 16

# A lane takes so much at a time, or one object. Its kernels run while the next lane's bytes cross the bus.
LANE_BYTES = 32 << 20
_MOST_LANE_OBJECTS = 1024


class _Pages(NamedTuple):
    """A group's layers, as the kernels see them."""

    table: torch.Tensor
    address: int
    layers: int
    shards: int
    blocks: int
    block_bytes: int  # Of one shard.
    word_bytes: int


class _Object(NamedTuple):
    chunk: Chunk
    shard: int
    raw_bytes: int
    in_ring: int  # Its address there.
    loan: tuple[int, ...] | None


class Placer:
    """For the ring of one loader, whose thread alone uses it. All its memory is allocated here."""

    def __init__(self, groups: Sequence[BlockGroup | None], ring: Ring, gpu: Cuda) -> None:
        self._ring, self._gpu = ring, gpu
        self._pins = Pins(gpu)
        self._pages = {n: _pages_of(group, gpu.device) for n, group in enumerate(groups) if group}
        kinds = self._pages.values()
        most_objects = ring.slots * max((pages.shards for pages in kinds), default=1)
        most_numbers = ring.slots * max((ring.slot_bytes // pages.block_bytes for pages in kinds), default=1)
        # The first part has the objects' records and the numbers of their blocks, and the second verdicts.
        self._verdicts_at = most_objects * _OBJECT.size + 8 * most_numbers
        on_gpu = gpu.device.type == "cuda"
        size = self._verdicts_at + most_objects
        on_host = torch.zeros(size, dtype=torch.uint8, device="cpu", pin_memory=on_gpu)
        largest = max((ring.slot_bytes // pages.shards for pages in kinds), default=1)
        self._lane_bytes = max(LANE_BYTES, largest)
        # Each lane has one room for stored bytes, and one for those that it unpacks.
        room_bytes = _room_for(self._lane_bytes) + _MOST_LANE_OBJECTS * _room_for(1)
        rooms = [torch.empty(room_bytes, dtype=torch.uint8, device=gpu.device) for _ in range(2 * LANES)]
        self._memory = [on_host, torch.empty(size, dtype=torch.uint8, device=gpu.device), *rooms]
        self._table_on_host, self._table, *self._rooms = (tensor.data_ptr() for tensor in self._memory)
        self._table_view = memoryview(on_host.numpy())
        self.verified_bytes = self.failed_objects = 0  # Of loans.

    def new_loans(self) -> _native.Loans | None:
        return None if self._pins.are_refused else _native.Loans()

    def has_pins(self) -> bool:
        return bool(self._pins)

    def follow_regions(self) -> None:
        """Lets go of the memory that keepers have given back. Call it often while there are pins."""
        self._gpu.enter()
        self._pins.follow_limits()

    def close(self) -> None:
        self._gpu.enter()
        self._pins.close()

    def place(self, chunks: Sequence[tuple[int, Chunk]], loans: _native.Loans | None, first: int) -> int:
        """Takes each chunk with its slot, and returns how many leading ones are in their blocks.

        `first` is the place of their first object among the keys of the restore that made the loans.
        """
        self._gpu.enter()
        objects, ends = self._list(chunks, loans, first)
        table_bytes = begin = lane = size = 0
        for end, each in enumerate(objects, 1):
            size += each.raw_bytes
            is_full = end == len(objects) or size + objects[end].raw_bytes > self._lane_bytes
            if is_full or end - begin == _MOST_LANE_OBJECTS:
                table_bytes += self._queue(lane, objects[begin:end], table_bytes, self._verdicts_at + begin)
                begin, lane, size = end, (lane + 1) % LANES, 0
        self._gpu.wait()

        verdicts = bytes(self._table_view[self._verdicts_at : self._verdicts_at + len(objects)])
        for each, good in zip(objects, verdicts, strict=True):
            if each.loan and good:
                self.verified_bytes += each.raw_bytes
            elif each.loan:
                self.failed_objects += 1
                self._pins.drop_beyond(*each.loan[:2])
        leading = len(verdicts.partition(b"\0")[0])
        return sum(end <= leading for end in ends)

    def _list(
        self, chunks: Sequence[tuple[int, Chunk]], loans: _native.Loans | None, first: int
    ) -> tuple[list[_Object], list[int]]:
        """The objects up to the first that cannot be pinned, and where each whole chunk ends among them."""
        objects: list[_Object] = []
        ends: list[int] = []
        for slot, chunk in chunks:
            pages = self._pages[chunk.group]
            size = pages.block_bytes * chunk.stored_blocks
            fits = 0 <= chunk.offset <= chunk.stored_blocks - len(chunk.blocks)
            if not fits or (chunk.blocks and not 0 <= min(chunk.blocks) <= max(chunk.blocks) < pages.blocks):
                raise IndexError(f"{chunk} names blocks that do not exist")
            for shard in range(pages.shards):
                index = first + len(objects)
                if loans and (loan := loans.get(index)):
                    region, offset, stored_bytes, unpacked_bytes, pieces = loan[:5]
                    is_known = stored_bytes <= (unpacked_bytes or stored_bytes) == size
                    if not (is_known and pieces <= _MOST_PIECES):
                        return objects, ends
                    if not self._pins.cover(loans, index, region, offset, stored_bytes):
                        return objects, ends
                else:
                    loan = None
                objects.append(_Object(chunk, shard, size, self._ring.address(slot) + shard * size, loan))
            ends.append(len(objects))
        return objects, ends

    def _queue(self, lane: int, objects: list[_Object], table_at: int, verdicts_at: int) -> int:
        """Returns how much of the table it has used."""
        gpu, table = self._gpu, self._table + table_at
        stored, unpacked = self._rooms[2 * lane : 2 * lane + 2]
        records: list[bytes] = []
        numbers: list[int] = []
        summed_blocks = packed_bytes = page_count = 0
        for chunk, shard, raw_bytes, in_ring, loan in objects:
            pages = self._pages[chunk.group]
            if loan:
                region, offset, size, is_packed, pieces, *sums = loan
                for at, part in within_windows(offset, size):
                    gpu.copy(lane, stored + at - offset, region + at, part)
                source = (0, stored, unpacked if is_packed else stored, size, raw_bytes, pieces, *sums)
                summed_blocks = max(summed_blocks, pieces * -(-size // (pieces * _SUMMED_BYTES)))
                packed_bytes = max(packed_bytes, is_packed)
            else:
                if chunk.blocks:
                    gpu.copy(lane, stored, in_ring, raw_bytes)
                source = (1, stored, stored, raw_bytes, raw_bytes, 0, 0, 0, 0, 0, 0)
            layers = (pages.address, pages.layers, pages.block_bytes, pages.word_bytes, shard)
            numbers_at = table + len(objects) * _OBJECT.size + 8 * len(numbers)
            records.append(_OBJECT.pack(*source, *layers, chunk.offset, len(chunk.blocks), numbers_at))
            numbers += chunk.blocks
            page_count = max(page_count, pages.layers * len(chunk.blocks))
            stored, unpacked = stored + _room_for(raw_bytes), unpacked + _room_for(raw_bytes)

        written = b"".join(records) + struct.pack(f"<{len(numbers)}Q", *numbers)
        assert table_at + len(written) <= self._verdicts_at
        self._table_view[table_at : table_at + len(written)] = written
        gpu.copy(lane, table, self._table_on_host + table_at, len(written))
        if summed_blocks:
            gpu.launch(lane, "SumStored", summed_blocks, len(objects), table)
            gpu.launch(lane, "Judge", 1, len(objects), table)
        if packed_bytes:
            gpu.launch(lane, "Unpack", -(-packed_bytes // _TILE_BYTES), len(objects), table)
            gpu.launch(lane, "SumRaw", -(-packed_bytes // _SUMMED_BYTES), len(objects), table)
        gpu.launch(lane, "Scatter", max(1, page_count), len(objects), table, self._table + verdicts_at)
        gpu.copy(lane, self._table_on_host + verdicts_at, self._table + verdicts_at, len(objects))
        return len(written)


def _room_for(size: int) -> int:
    return -(-(size + _SLACK_BYTES) // 256) * 256


def _pages_of(group: BlockGroup, device: torch.device) -> _Pages:
    rows, offset, word_bytes = [], 0, _WORD_BYTES
    for page in group.pages:
        block_stride, shard_stride, *strides, byte_stride = page.stride()
        _, _, *shape = page.shape
        if len(shape) != 4 or (byte_stride != 1 and shape[-1] > 1):
            raise ValueError("a layer must be laid out by block, kernel's block, head, token and channel")
        rows.append([page.data_ptr(), block_stride, shard_stride, offset, *strides, *shape])
        word_bytes = math.gcd(word_bytes, page.data_ptr(), *page.stride()[:-1], shape[-1])
        offset += math.prod(shape)
    table = torch.tensor(rows, dtype=torch.int64, device=device)
    blocks = min(len(page) for page in group.pages)
    return _Pages(table, table.data_ptr(), len(rows), len(group.tags), blocks, offset, word_bytes)
