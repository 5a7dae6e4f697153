"""A worker's half: moves chunks between vLLM's blocks and the pool. It never waits for the pool.

Chunks pass through staging memory on the host, as they must for an accelerator. So the pool never touches
vLLM's blocks: a block may be reused while its save is in flight, and receives only bytes that were verified.
"""

from dataclasses import dataclass, field

import torch

from kvtarn import MAX_OBJECT_BYTES
from kvtarn.engines._cache import Cache, Transfer, leading
from kvtarn.engines.vllm._plan import Chunk, Geometry


@dataclass
class _Load:
    chunks: list[Chunk]  # Those that are not yet in place.
    transfer: Transfer | None = None  # Of the first len(staging) of them.
    staging: list[torch.Tensor] = field(default_factory=list)


class Mover:
    def __init__(
        self, tag: bytes, layers: list[torch.Tensor], geometry: Geometry, staging_bytes: int
    ) -> None:
        """Each of `layers` is indexed by block. Loads and saves may each hold `staging_bytes`."""
        self.cache: Cache | None = None
        self._tag = tag
        # Bytes, because indexing is not implemented for every dtype.
        self._layers = [layer.view(torch.uint8) for layer in layers]
        self._chunk_blocks = geometry.chunk_blocks
        self._layer_bytes = [layer[0].numel() * geometry.chunk_blocks for layer in self._layers]
        if sum(self._layer_bytes) > MAX_OBJECT_BYTES:
            raise ValueError(f"kvtarn: a chunk would be {sum(self._layer_bytes)} bytes; lower chunk_tokens")
        self._staging_chunks = max(1, staging_bytes // sum(self._layer_bytes))
        self._loads: dict[str, _Load] = {}
        self._saves: list[Transfer] = []
        self._failed_blocks: set[int] = set()

    def start_saves(self, saves: list[list[Chunk]]) -> None:
        """Copies the chunks out now. Those for which there is no room are dropped, tail first."""
        for save in [save for save in self._saves if save.done()]:
            save.result()
            self._saves.remove(save)
        for chunks in saves:
            fitting = chunks[: self._staging_chunks - sum(save.size for save in self._saves)]
            if fitting:
                self._saves.append(self.cache.save(self._keys(fitting), [self._copy_out(c) for c in fitting]))

    def start_loads(self, loads: dict[str, list[Chunk]]) -> None:
        self._loads |= {request: _Load(chunks) for request, chunks in loads.items()}

    def advance_loads(self) -> set[str]:
        """Puts what has arrived in place, asks for more, and returns the requests whose loads have ended."""
        for load in self._loads.values():
            if load.transfer is not None and load.transfer.done():
                self._receive(load)
        ended = {request for request, load in self._loads.items() if not load.chunks}
        for request in ended:
            del self._loads[request]

        room = self._staging_chunks - sum(len(load.staging) for load in self._loads.values())
        for load in self._loads.values():
            if load.transfer is None and room > 0:
                batch = load.chunks[:room]
                room -= len(batch)
                load.staging = [self._new_staging() for _ in batch]
                load.transfer = self.cache.load(self._keys(batch), load.staging)
        return ended

    def take_failed_blocks(self) -> set[int]:
        failed, self._failed_blocks = self._failed_blocks, set()
        return failed

    def _receive(self, load: _Load) -> None:
        arrived = leading(load.transfer.result())
        for chunk, staging in zip(load.chunks[:arrived], load.staging, strict=False):
            self._copy_in(chunk, staging)
        del load.chunks[:arrived]
        if arrived < len(load.staging):
            self._failed_blocks.update(block for chunk in load.chunks for block in chunk.blocks)
            load.chunks.clear()
        load.transfer, load.staging = None, []

    def _copy_out(self, chunk: Chunk) -> torch.Tensor:
        blocks = torch.tensor(chunk.blocks, device=self._layers[0].device)
        gathered = torch.cat([layer.index_select(0, blocks).flatten() for layer in self._layers])
        return gathered if gathered.is_cpu else self._new_staging().copy_(gathered)

    def _copy_in(self, chunk: Chunk, staging: torch.Tensor) -> None:
        device = self._layers[0].device
        blocks = torch.tensor(chunk.blocks, device=device)
        for layer, part in zip(self._layers, staging.to(device).split(self._layer_bytes), strict=True):
            stored = part.view(self._chunk_blocks, *layer.shape[1:])
            layer.index_copy_(0, blocks, stored[chunk.offset : chunk.offset + len(chunk.blocks)])

    def _new_staging(self) -> torch.Tensor:
        return torch.empty(
            sum(self._layer_bytes), dtype=torch.uint8, device="cpu", pin_memory=self._layers[0].is_cuda
        )

    def _keys(self, chunks: list[Chunk]) -> list[bytes]:
        return [chunk.hash + self._tag for chunk in chunks]
