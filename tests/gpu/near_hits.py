"""Times restores into a GPU's blocks, verified by the processor and on the device in turn (docs/gpu.md).

It needs 20 GB on the GPU and 60 GB of memory. The pool is on loopback. Every byte is checked.
"""

import argparse
import contextlib
import random
import statistics
import struct
import time
import uuid
from typing import NamedTuple

import kvtarn
import torch
from kvtarn.engines._cache import Cache, Settings
from kvtarn.engines._cuda import Cuda
from kvtarn.engines._metrics import Tally
from kvtarn.engines._mover import Load, Loader, Save, Saver
from kvtarn.engines._paged import BlockGroup, Chunk, Mark, Ring
from kvtarn.engines._placer import Placer

DEVICE = torch.device("cuda:0")


class Shape(NamedTuple):
    layers: int
    heads: int
    width: int
    block_tokens: int
    chunk_tokens: int
    order: tuple[int, ...]  # Of [layer, block, head, token, width] in memory, outermost first.


SHAPES = {
    "Llama-8B": Shape(32, 8, 256, 16, 256, (0, 1, 3, 2, 4)),
    "Llama-8B, heads outside": Shape(32, 8, 256, 16, 256, (0, 1, 2, 3, 4)),
    "Llama-8B, by block": Shape(32, 8, 256, 16, 256, (1, 0, 2, 3, 4)),
    "Llama-8B, chunks of 32": Shape(32, 8, 256, 16, 32, (0, 1, 3, 2, 4)),
    "DeepSeek-V3": Shape(61, 1, 576, 64, 256, (0, 1, 3, 2, 4)),
    "Llama-1B": Shape(16, 8, 128, 16, 256, (0, 1, 3, 2, 4)),
}


class Bench(contextlib.ExitStack):
    """One saved prompt, and a loader of each kind."""

    def __init__(self, address: str, shape: Shape, size: int, *, packing: bool, near: bool) -> None:
        super().__init__()
        self.per = shape.chunk_tokens // shape.block_tokens
        self.chunk_bytes = 2 * shape.layers * shape.heads * shape.width * shape.chunk_tokens
        self.names = kvtarn.group_keys([uuid.uuid4().hex for _ in range(size // self.chunk_bytes)])
        blocks = list(range(2 * self.per * len(self.names)))
        sizes = (shape.layers, len(blocks), shape.heads, shape.block_tokens, shape.width)
        memory = torch.randn([sizes[axis] for axis in shape.order], dtype=torch.bfloat16, device=DEVICE)
        self.layers = memory.permute([shape.order.index(axis) for axis in range(5)])
        random.shuffle(blocks)
        self.source, self.target = blocks[::2], blocks[1::2]
        tags = [struct.pack("<HH", 0, head) for head in range(shape.heads)]
        group = BlockGroup([layer.unsqueeze(1) for layer in self.layers], tags)
        settings = Settings(address=address, revision="r", timeout=30, packing=packing)
        self.cache = self.enter_context(contextlib.closing(Cache(settings, "bench", near_copies=near)))
        rings = [Ring([group], DEVICE, self.chunk_bytes, 1 << 30) for _ in range(3)]
        self.placer = Placer([group], rings[1], Cuda(DEVICE))
        self.loaders = {
            "processor": Loader(self.cache, rings[0], Tally(), 30),
            "device": Loader(self.cache, rings[1], Tally(), 30, self.placer),
        }
        saver = Saver(self.cache, rings[2], Tally(), 30)
        self.callback(saver.close)
        for loader in self.loaders.values():
            self.callback(loader.close)
        saver.start(save := Save(0, self.chunks(self.source), [], Mark(DEVICE)))
        saver.wait_for(save)

    def chunks(self, table: list[int]) -> list[Chunk]:
        tables = (table[at : at + self.per] for at in range(0, len(table), self.per))
        return [Chunk(name, 0, self.per, blocks) for name, blocks in zip(self.names, tables, strict=True)]

    def restore(self, by: str, count: int | None = None, python_s: float = 0) -> tuple[float, float]:
        """GB/s, and CPU seconds for a GB. The engine holds the GIL for `python_s` in each 10 ms."""
        chunks = self.chunks(self.target)[:count]
        blocks = len(chunks) * self.per
        self.layers[:, self.target[:blocks]] = 0
        torch.cuda.synchronize()
        began, cpu_s = time.perf_counter(), time.process_time()
        self.loaders[by].start(Load("prompt", chunks, Mark(DEVICE)))
        while not (results := self.loaders[by].take_results()):
            if (time.perf_counter() - began) % 0.01 >= python_s:
                time.sleep(0.0002)
        seconds, cpu_s = time.perf_counter() - began, time.process_time() - cpu_s
        assert results[0].load.outcome == "whole"
        assert torch.equal(self.layers[:, self.source[:blocks]], self.layers[:, self.target[:blocks]])
        gigabytes = len(chunks) * self.chunk_bytes / 1e9
        return gigabytes / seconds, cpu_s / gigabytes

    def compare(self, what: str, repeats: int, count: int | None = None, python_s: float = 0) -> None:
        first = self.restore("device", count, python_s)[0]
        self.restore("processor", count, python_s)
        before = self.placer.verified_bytes
        turns = [[self.restore(by, count, python_s) for by in self.loaders] for _ in range(repeats)]
        share = (self.placer.verified_bytes - before) / (repeats * len(self.names[:count]) * self.chunk_bytes)
        cells = []
        for runs in zip(*turns, strict=True):
            rates, costs = zip(*runs, strict=True)
            spread = f"{statistics.median(rates):.1f} ({min(rates):.1f}-{max(rates):.1f})"
            cells += [spread, f"{statistics.median(costs):.3f}"]
        print("|", " | ".join([what, *cells, f"{first:.1f}", f"{share:.2f}"]), "|", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--mib", type=int, default=2048, help="the size of a prompt's state")
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("shapes", nargs="*", default=list(SHAPES))
    options = parser.parse_args()
    print("| | Processor, GB/s | CPU s/GB | Device, GB/s | CPU s/GB | Its first | Its share |")
    with torch.inference_mode(), kvtarn.local_pool(nodes=6, memory=f"{4 * options.mib}MiB") as pool:
        for name in options.shapes:
            is_main = name == "Llama-8B"
            for packing, near in [(True, True), (False, True), (True, False), (False, False)][
                : 2 + 2 * is_main
            ]:
                what = f"{name}, {'packed' if packing else 'raw'}{'' if near else ', not near'}"
                with Bench(
                    pool.address, SHAPES[name], options.mib << 20, packing=packing, near=near
                ) as bench:
                    bench.compare(what, options.repeats)
                    if is_main and near:
                        bench.compare("The same, 4 chunks", options.repeats, count=4)
                        bench.compare("The same, GIL half taken", options.repeats, python_s=0.005)
                assert pool.client("bench", near_copies=False).clear()


if __name__ == "__main__":
    main()
