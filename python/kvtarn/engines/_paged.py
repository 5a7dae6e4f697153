"""An engine's paged blocks, and the copies between them and host memory. Written for CPUs and for CUDA."""

import contextlib
import itertools
import time
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

import torch

from kvtarn import Layout
from kvtarn.engines._packing import commonest, layout_of

_WORDS = (torch.int64, torch.int32, torch.int16, torch.uint8)


@dataclass
class Chunk:
    """A run of one group's blocks. Each shard of it is an object, under `name` and then the shard's tag."""

    name: bytes
    group: int
    stored_blocks: int
    # The engine's blocks. A load may want only some of those stored, beginning with number `offset`.
    blocks: list[int]
    offset: int = 0


class BlockGroup:
    """Layers that share a table of blocks, as one worker holds them.

    An object is [block][layer][the layer's page, less the heads of other shards]. That says nothing of how
    the engine lays out its memory, or of how many shards a worker holds, so servers that differ in those can
    share objects.
    """

    def __init__(
        self, layers: Sequence[torch.Tensor], tags: Sequence[bytes], *, is_shared: bool = False
    ) -> None:
        """Each layer is [block, kernel's block, head, ...]. Its heads are cut into one shard for each tag."""
        self.tags = tags
        self.is_shared = is_shared  # Other workers hold these very shards.
        pages = [layer.view(torch.uint8).unflatten(2, (len(tags), -1)).movedim(2, 1) for layer in layers]
        pages.sort(key=lambda page: page.shape)
        self.pages = pages  # Each is [block, shard, kernel's block, head, ...], in the order of an object.
        word = next(word for word in _WORDS if all(_is_aligned(page, word.itemsize) for page in pages))
        self._word = word
        self._stacks = _stacked([page.view(word) for page in pages])
        self._widths = [stack[0, 0].numel() for stack in self._stacks]
        self.block_bytes = sum(self._widths) * word.itemsize * len(tags)
        self.layout = self.layout_of_one_block = layout_of(
            (t.dtype, (t.shape[1], t.shape[2] // len(tags), *t.shape[3:])) for t in layers
        )

    def parts(self, objects: torch.Tensor, wanted: slice) -> list[torch.Tensor]:
        """Views of some blocks in a chunk's objects, which lie end to end, in the shape of each stack."""
        rows = objects.view(self._word).view(len(self.tags), -1, sum(self._widths)).transpose(0, 1)[wanted]
        parts = zip(self._stacks, rows.split(self._widths, dim=2), strict=True)
        return [part.unflatten(2, stack.shape[2:]) for stack, part in parts]

    def gather(self, blocks: torch.Tensor, parts: list[torch.Tensor]) -> None:
        for stack, part in zip(self._stacks, parts, strict=True):
            # Unlike index_select, this never makes a contiguous copy of the whole cache.
            torch.ops.aten.index.Tensor_out(stack, [blocks], out=part)

    def scatter(self, blocks: torch.Tensor, parts: list[torch.Tensor]) -> None:
        for stack, part in zip(self._stacks, parts, strict=True):
            stack.index_put_((blocks,), part)


def _is_aligned(page: torch.Tensor, size: int) -> bool:
    return all(n % size == 0 for n in (page.shape[-1], page.storage_offset(), *page.stride()[:-1]))


def _stacked(pages: list[torch.Tensor]) -> list[torch.Tensor]:
    """Views each run of like layers at even steps in one allocation as one tensor: [block, shard, layer,
    ...].

    A copy then takes one kernel and not one for each layer. Each launch needs the GIL, as the engine does.
    """
    stacks = []
    for _, alike in itertools.groupby(pages, lambda p: (p.untyped_storage().data_ptr(), p.shape, p.stride())):
        rest = list(alike)
        while rest:
            first, offsets = rest[0], [page.storage_offset() for page in rest]
            step = max(0, offsets[1] - offsets[0]) if len(rest) > 1 else 0
            count = next((n for n, at in enumerate(offsets) if at != offsets[0] + n * step), len(rest))
            count = count if step > 0 else 1
            stacks.append(first.as_strided((count, *first.shape), (step, *first.stride())).movedim(0, 2))
            del rest[:count]
    return stacks


class _Views(NamedTuple):
    """The tensors that the copy of one chunk uses. Without a GPU, each pair is one tensor."""

    numbers_on_host: torch.Tensor
    numbers: torch.Tensor  # Of the engine's blocks.
    objects_on_host: torch.Tensor
    objects: torch.Tensor
    parts: list[torch.Tensor]  # Of `objects`.


class Ring:
    """A fixed number of slots in host memory, each for one chunk, and the means to fill and empty them.

    With a GPU the slots are pinned, and copies run on a stream of their own, by way of one chunk's room on
    the device: the bus then sees one large transfer, and the engine's kernels are not held up behind it. All
    memory is allocated here, and none while the engine runs. One thread uses a ring.
    """

    def __init__(self, groups: Sequence[BlockGroup | None], device: torch.device, slot_bytes: int, size: int):
        self._groups = groups
        self.slots, self.slot_bytes = max(2, size // slot_bytes), slot_bytes
        self.free = list(range(self.slots))
        on_gpu = device.type == "cuda"
        shape = (self.slots, -(-slot_bytes // 64) * 64)
        self._host = torch.empty(shape, dtype=torch.uint8, device="cpu", pin_memory=on_gpu)
        self._bytes, self._address = self._host.numpy(), self._host.data_ptr()
        # Its kernels are short, and a load or a block waits for each, so they go ahead of the engine's.
        self._stream = torch.cuda.Stream(device, priority=-1) if on_gpu else None
        self._on_device = torch.empty(slot_bytes, dtype=torch.uint8, device=device) if on_gpu else None
        most_blocks = max((slot_bytes // group.block_bytes for group in groups if group), default=1)
        self._numbers_on_host = torch.empty(most_blocks, dtype=torch.int64, device="cpu", pin_memory=on_gpu)
        self._numbers = self._numbers_on_host.to(device)
        self._numbers_to_write = self._numbers_on_host.numpy()
        self._views: dict[tuple[int, ...], _Views] = {}

    def in_use_by_this_thread(self) -> contextlib.AbstractContextManager:
        if self._stream is None:
            return contextlib.nullcontext()
        torch.cuda.set_device(self._stream.device)
        return torch.cuda.stream(self._stream)

    def is_shared(self, chunk: Chunk) -> bool:
        return self._groups[chunk.group].is_shared

    def layout(self, chunks: Sequence[Chunk]) -> Layout | None:
        groups = ((self._groups[chunk.group], chunk.stored_blocks) for chunk in chunks)
        return commonest(
            group.layout if blocks > 1 else group.layout_of_one_block for group, blocks in groups
        )

    def size_of(self, chunk: Chunk) -> int:
        return self._groups[chunk.group].block_bytes * chunk.stored_blocks

    def keys(self, chunk: Chunk) -> list[bytes]:
        return [chunk.name + tag for tag in self._groups[chunk.group].tags]

    def address(self, slot: int) -> int:
        return self._address + slot * self._bytes.shape[1]

    def objects(self, chunk: Chunk, slot: int) -> list[memoryview]:
        memory, total = memoryview(self._bytes[slot]), self.size_of(chunk)
        size = total // len(self._groups[chunk.group].tags)
        return [memory[start : start + size] for start in range(0, total, size)]

    def fill(self, slot: int, chunk: Chunk) -> None:
        """Copies the chunk's blocks to the slot, and waits for that."""
        views = self._prepare(slot, chunk)
        self._groups[chunk.group].gather(views.numbers, views.parts)
        if self._stream is not None:
            views.objects_on_host.copy_(views.objects, non_blocking=True)
            self._stream.synchronize()

    def empty(self, slot: int, chunk: Chunk) -> None:
        """Copies the slot to the chunk's blocks, and waits for that."""
        views = self._prepare(slot, chunk)
        if self._stream is not None:
            views.objects.copy_(views.objects_on_host, non_blocking=True)
        self._groups[chunk.group].scatter(views.numbers, views.parts)
        if self._stream is not None:
            self._stream.synchronize()

    def _prepare(self, slot: int, chunk: Chunk) -> _Views:
        """Every call to PyTorch, even for a view, trades the GIL with the engine. So the views are kept."""
        count = len(chunk.blocks)
        shape = (slot, chunk.group, chunk.stored_blocks, chunk.offset, count)
        if (views := self._views.get(shape)) is None:
            on_host = self._host[slot, : self.size_of(chunk)]
            objects = on_host if self._stream is None else self._on_device[: len(on_host)]
            parts = self._groups[chunk.group].parts(objects, slice(chunk.offset, chunk.offset + count))
            views = _Views(self._numbers_on_host[:count], self._numbers[:count], on_host, objects, parts)
            self._views[shape] = views
        self._numbers_to_write[:count] = chunk.blocks
        if self._stream is not None:
            views.numbers.copy_(views.numbers_on_host, non_blocking=True)
        return views


class Mark:
    """A point in the work that the calling thread has queued on a device. A CPU has reached it at once."""

    def __init__(self, device: torch.device) -> None:
        self._event = None
        if device.type == "cuda":
            self._event = torch.cuda.Event(enable_timing=True, blocking=True)
            self._event.record(torch.cuda.current_stream(device))
        self._made = time.perf_counter()

    def reached(self) -> bool:
        return self._event is None or self._event.query()

    def wait(self) -> None:
        if self._event is not None:
            self._event.synchronize()

    def seconds_since(self, earlier: "Mark") -> float:
        """Both must have been reached."""
        if self._event is None:
            return self._made - earlier._made
        return earlier._event.elapsed_time(self._event) / 1000
