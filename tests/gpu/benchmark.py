"""Times the mover that the vLLM connector uses, beside a model of Llama-3-8B's shape. It needs 40 GB on the
GPU.

Every restore is of data that was published for it, into scattered blocks, and is compared with its source.
"""

import argparse
import contextlib
import itertools
import random
import statistics
import time
import uuid
from collections.abc import Generator

import kvtarn
import torch
from kvtarn.engines._cache import Cache, Settings
from kvtarn.engines._metrics import Tally
from kvtarn.engines._mover import Load, Loader, Save, Saver
from kvtarn.engines._paged import BlockGroup, Chunk, Mark, Ring
from llama import BLOCK_TOKENS, KV_HEADS, VOCABULARY, Llama

DEVICE = torch.device("cuda:0")
CHUNK_BLOCKS = 16
CHUNK_TOKENS = CHUNK_BLOCKS * BLOCK_TOKENS
SHORT, LONG = 4096, 32768
DECODERS, DECODE_CONTEXT = 16, 1024
# What an engine's scheduler does in Python between two steps, holding the GIL.
SCHEDULER_S = 0.001


class Bench:
    def __init__(self, address: str, options: argparse.Namespace) -> None:
        self.repeats, self.seconds = options.repeats, options.seconds
        sizes = [LONG + BLOCK_TOKENS] * 2 + [SHORT] + [DECODE_CONTEXT] * DECODERS
        blocks = list(range(sum(sizes) // BLOCK_TOKENS))
        self.model = Llama(32, len(blocks), DEVICE)
        random.Random(0).shuffle(blocks)
        tables = [[blocks.pop() for _ in range(size // BLOCK_TOKENS)] for size in sizes]
        self.source, self.target, self.second_target, *self.decoders = tables

        shards = options.head_shards
        group = BlockGroup(self.model.paged_layers(), [bytes([shard]) for shard in range(shards)])
        self.chunk_bytes = group.block_bytes * CHUNK_BLOCKS
        self.cache = Cache(Settings(address=address, revision="random", timeout=30), "benchmark")
        self.ring, saving = (
            Ring([group], DEVICE, self.chunk_bytes, options.staging_mib << 20) for _ in range(2)
        )
        self.loader = Loader(self.cache, self.ring, Tally(), 30)
        self.saver = Saver(self.cache, saving, Tally(), 30)
        self.host = torch.empty(
            (LONG // CHUNK_TOKENS, shards, self.chunk_bytes // shards), dtype=torch.uint8, pin_memory=True
        )

    def forward(self, tokens: torch.Tensor, table: list[int], first: int) -> torch.Tensor:
        table = table[: (first + len(tokens)) // BLOCK_TOKENS]
        return self.model.forward(tokens[None], torch.tensor([table], device=DEVICE), first).cpu()

    def chunks(self, name: str, table: list[int], tokens: int) -> list[Chunk]:
        starts = range(0, tokens // BLOCK_TOKENS, CHUNK_BLOCKS)
        return [Chunk(f"{name}{n}:".encode(), 0, CHUNK_BLOCKS, table[n : n + CHUNK_BLOCKS]) for n in starts]

    def in_host_memory(self, name: str, tokens: int) -> tuple[list[bytes], list[memoryview]]:
        chunks = self.chunks(name, self.target, tokens)
        keys = [key for chunk in chunks for key in self.ring.keys(chunk)]
        return keys, [memoryview(shard) for chunk in self.host.numpy()[: len(chunks)] for shard in chunk]

    def start_save(self, tokens: int) -> tuple[str, Save]:
        name = uuid.uuid4().hex
        self.saver.start(save := Save(0, self.chunks(name, self.source, tokens), [], Mark(DEVICE)))
        return name, save

    def save(self, tokens: int) -> str:
        name, save = self.start_save(tokens)
        self.saver.wait_for(save)
        return name

    def start_load(self, name: str, table: list[int], tokens: int) -> None:
        self.loader.start(Load(name, self.chunks(name, table, tokens), Mark(DEVICE)))

    def next_load(self) -> Load:
        """Polls as an idle vLLM does."""
        while not (results := self.loader.take_results()):
            time.sleep(0.001)
        (result,) = results
        assert result.load.outcome == "whole", result.load.outcome
        return result.load

    def check_and_wipe(self, table: list[int], tokens: int) -> None:
        blocks = tokens // BLOCK_TOKENS
        for layer in self.model.cache:
            assert torch.equal(layer[table[:blocks]], layer[self.source[:blocks]]), "wrong bytes"
            layer[table] = 0
        torch.cuda.synchronize()

    def first_token(self, tokens: int) -> dict[str, list[float]]:
        """The prompt has one block more than is restored."""
        times = {}

        @contextlib.contextmanager
        def timed(what: str):
            began = time.perf_counter()
            yield
            times.setdefault(what, []).append(time.perf_counter() - began)

        for turn in range(self.repeats + 1):
            prompt = torch.randint(VOCABULARY, (tokens + BLOCK_TOKENS,), device=DEVICE)
            with timed("first token, recomputed"):
                self.forward(prompt, self.source, 0)
            expected = self.forward(prompt[tokens:], self.source, tokens)
            name = self.save(tokens)
            keys, buffers = self.in_host_memory(name, tokens)
            for into_host in (turn % 2, not turn % 2):
                if into_host:
                    with timed("restore into host memory"):
                        assert all(self.cache.load(keys, buffers).result())
                    continue
                with timed("first token, restored"):
                    assert all(self.cache.lookup(keys).result())
                    with timed("restore into paged blocks"):
                        self.start_load(name, self.target, tokens)
                        self.next_load()
                    logits = self.forward(prompt[tokens:], self.target, tokens)
                assert torch.equal(logits, expected), "wrong logits"
                self.check_and_wipe(self.target, tokens)
        return {what: seconds[1:] for what, seconds in times.items()}

    def short_behind_long(self) -> dict[str, list[float]]:
        times = {"short restore, alone": [], "short restore, behind a long one": []}
        for _ in range(self.repeats):
            short, long = self.save(SHORT), self.save(LONG)
            for what, seconds in times.items():
                if "behind" in what:
                    self.start_load(long, self.target, LONG)
                    time.sleep(0.03)
                began = time.perf_counter()
                self.start_load(short, self.second_target, SHORT)
                assert self.next_load().request == short
                seconds.append(time.perf_counter() - began)
            self.next_load()
            self.check_and_wipe(self.second_target, SHORT)
            self.check_and_wipe(self.target, LONG)
        return times

    def with_the_mover(self) -> Generator[int, None, None]:
        """Keeps a long restore and a short save under way. Each turn yields the chunks moved so far."""
        name, save, loading, moved = self.save(LONG), None, False, 0
        try:
            while True:
                for result in self.loader.take_results():
                    assert result.load.outcome == "whole", result.load.outcome
                    moved, loading = moved + result.load.placed, False
                if save is None or save.ended.is_set():
                    moved += len(save.chunks) if save else 0
                    self.saver.take_results()
                    _, save = self.start_save(SHORT)
                if not loading:
                    self.start_load(name, self.target, LONG)
                    loading = True
                yield moved
        except GeneratorExit:
            self.saver.wait_for(save)
            self.next_load()
            self.check_and_wipe(self.target, LONG)

    def with_the_pool_alone(self) -> Generator[int, None, None]:
        """The same traffic to and from host memory. It shows what the pool's use of this machine costs."""
        (keys, buffers), load, save, moved = self.in_host_memory(self.save(LONG), LONG), None, None, 0
        sources = [bytes(buffer) for buffer in buffers[: len(buffers) * SHORT // LONG]]
        try:
            while True:
                if load is None or load.done():
                    moved += LONG // CHUNK_TOKENS if load and all(load.result()) else 0
                    load = self.cache.load(keys, buffers)
                if save is None or save.done():
                    moved += SHORT // CHUNK_TOKENS if save else 0
                    name = uuid.uuid4().hex
                    save = self.cache.save([f"{name}{n}" for n in range(len(sources))], sources)
                yield moved
        except GeneratorExit:
            load.result(), save.result()

    def gaps(self, step, traffic: Generator[int, None, None]) -> tuple[list[float], float]:
        """Between the tokens of other requests, and the GB/s moved meanwhile."""
        with contextlib.closing(traffic):
            next(traffic)
            ends = [time.perf_counter()]
            while ends[-1] - ends[0] < self.seconds:
                step()
                torch.cuda.current_stream().synchronize()
                moved = next(traffic)
                until = time.perf_counter() + SCHEDULER_S
                while time.perf_counter() < until:
                    pass
                ends.append(time.perf_counter())
        return [b - a for a, b in itertools.pairwise(ends)], moved * self.chunk_bytes / self.seconds / 1e9

    def decoding(self) -> None:
        tokens = torch.randint(VOCABULARY, (DECODERS, 1), device=DEVICE)
        tables = torch.tensor(self.decoders, device=DEVICE)

        def eager() -> None:
            self.model.forward(tokens, tables, DECODE_CONTEXT - 1)

        eager()
        with torch.cuda.graph(graph := torch.cuda.CUDAGraph()):
            eager()
        print("\n| Gaps between tokens, ms | Median | p99 | Longest | GB/s moved | p99 over the quiet one |")
        print("|---|--:|--:|--:|--:|--:|")
        for how, step in [("CUDA graph", graph.replay), ("eager", eager)]:
            quiet_p99 = None
            for beside, traffic in [
                ("nothing else", (0 for _ in itertools.count())),
                ("the pool's traffic alone", self.with_the_pool_alone()),
                ("the mover", self.with_the_mover()),
            ]:
                gaps, speed = self.gaps(step, traffic)
                p99 = statistics.quantiles(gaps, n=100, method="inclusive")[-1]
                quiet_p99 = quiet_p99 or p99
                figures = [
                    *(1000 * s for s in (statistics.median(gaps), p99, max(gaps))),
                    speed,
                    p99 / quiet_p99,
                ]
                print(f"| {how}, beside {beside} |", *(f"{n:.2f} |" for n in figures))


def show(title: str, times: dict[str, list[float]]) -> None:
    print(f"\n| {title}, ms | Median | Least | Most |\n|---|--:|--:|--:|")
    for what, seconds in times.items():
        print(f"| {what} |", *(f"{1000 * pick(seconds):.1f} |" for pick in (statistics.median, min, max)))


@torch.inference_mode()
def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--address", help="a pool with room for 30 GB; by default one starts on this machine")
    parser.add_argument("--repeats", type=int, default=7)
    parser.add_argument("--seconds", type=float, default=6, help="for each measurement of decoding")
    parser.add_argument("--head-shards", type=int, default=KV_HEADS)
    parser.add_argument("--staging-mib", type=int, default=1024)
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        address = options.address or stack.enter_context(kvtarn.local_pool(nodes=5, memory="10GiB")).address
        bench = Bench(address, options)
        print(f"{torch.cuda.get_device_name()}, PyTorch {torch.__version__}, pool at {address}")
        for tokens in (SHORT, LONG):
            show(f"{tokens} tokens", bench.first_token(tokens))
        show(f"{SHORT} tokens and {LONG}", bench.short_behind_long())
        bench.decoding()
        for part in (bench.loader, bench.saver, bench.cache):
            part.close()


if __name__ == "__main__":
    main()
