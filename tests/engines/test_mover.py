"""The mover without an engine, against real pools. `./dev test gpu` runs this file too, on CUDA tensors."""

import os
import uuid

import pytest
import torch
from gpu_on_cpu import gpu_for
from harness import PATIENCE_S, all_paused, wait_until
from kvtarn.engines._cache import Cache, Settings
from kvtarn.engines._metrics import Tally
from kvtarn.engines._mover import Load, Loader, Save, Saver
from kvtarn.engines._paged import BlockGroup, Chunk, Mark, Ring
from kvtarn.engines._placer import Placer
from kvtarn.engines._race import Race

DEVICE = torch.device(os.environ.get("KVTARN_TEST_DEVICE", "cpu"))
LAYERS, BLOCKS, HEADS, TOKENS, WIDTH = 3, 256, 4, 16, 64
CHUNK_BLOCKS = 4
# Ways to arrange [layer, block, kernel's block, head, token, width] in memory, outermost first.
ARRANGEMENTS = {
    "by_layer": (0, 1, 2, 3, 4, 5),
    "heads_inside": (0, 1, 2, 4, 3, 5),
    "by_block": (1, 0, 2, 3, 4, 5),
}


class Engine:
    """A paged cache full of random bytes, and a mover on it that holds some of the model's heads."""

    def __init__(self, address, namespace, arrangement="by_layer", heads=range(HEADS), slots=8, **options):
        shape = (LAYERS, BLOCKS, 2, len(heads), TOKENS, options.get("width", WIDTH))
        order = ARRANGEMENTS.get(arrangement, ARRANGEMENTS["by_layer"])
        memory = torch.randint(256, [shape[dim] for dim in order], dtype=torch.uint8, device=DEVICE)
        self.layers = list(memory.permute([order.index(dim) for dim in range(6)]))
        if arrangement == "apart":
            self.layers = [layer.clone() for layer in self.layers]
        group = BlockGroup(self.layers, [bytes([head]) for head in heads])
        size = group.block_bytes * CHUNK_BLOCKS
        self.tally = Tally()
        self.cache = Cache(Settings(address=address, revision="r", timeout=PATIENCE_S), namespace)
        patience_s = options.get("patience_s", PATIENCE_S)
        self.rings = [Ring([group], DEVICE, size, slots * size) for _ in range(2)]
        placer = Placer([group], self.rings[0], gpu_for(DEVICE)) if options["has_placer"] else None
        self.loader = Loader(self.cache, self.rings[0], self.tally, patience_s, placer)
        self.saver = Saver(self.cache, self.rings[1], self.tally, patience_s)

    def close(self) -> None:
        self.loader.close()
        self.saver.close()
        self.cache.close()

    def contents(self, blocks) -> torch.Tensor:
        return torch.stack([layer[list(blocks)] for layer in self.layers]).cpu()

    def start_save(self, prompt: str, blocks) -> Save:
        self.saver.start(save := Save(0, chunks_of(prompt, blocks), [], Mark(DEVICE)))
        return save

    def save(self, prompt: str, blocks) -> None:
        assert self.start_save(prompt, blocks).ended.wait(PATIENCE_S)

    def start_load(self, prompt: str, blocks, race=None) -> None:
        self.loader.start(Load(prompt, chunks_of(prompt, blocks), Mark(DEVICE), race))

    def loaded(self, count: int = 1) -> list[tuple[str, str, int]]:
        """The next loads to end: the prompt, the outcome and the number of chunks in place."""
        ended = []
        wait_until(lambda: ended.extend(self.loader.take_results()) or len(ended) >= count, "the loads end")
        return [(result.load.request, result.load.outcome, result.load.placed) for result in ended]


def chunks_of(prompt: str, blocks) -> list[Chunk]:
    starts = range(0, len(blocks), CHUNK_BLOCKS)
    return [
        Chunk(f"{prompt} {n}".encode(), 0, CHUNK_BLOCKS, list(blocks[n : n + CHUNK_BLOCKS])) for n in starts
    ]


@pytest.fixture(params=["pytorch", "placer"])
def new_engine(shared_pool, request):
    made, namespace = [], uuid.uuid4().hex

    def make(*arguments, pool=shared_pool, **options) -> Engine:
        options["has_placer"] = request.param == "placer"
        made.append(Engine(pool.address, namespace, *arguments, **options))
        return made[-1]

    yield make
    for engine in made:
        engine.close()


@pytest.fixture
def valved(make_pool):
    """A pool whose one node is behind a valve."""
    pool = make_pool(meta=1, nodes=1, replicas=1)
    valve = pool.add_valved_node("valved")
    pool.run("drain", pool.names("node")[0])
    return pool, valve


@pytest.mark.parametrize("width", [WIDTH, 7])
@pytest.mark.parametrize("arrangement", [*ARRANGEMENTS, "apart"])
def test_a_prompt_longer_than_the_ring_comes_back_to_other_blocks_however_they_lie(
    new_engine, arrangement, width
):
    writer, reader = new_engine(width=width), new_engine(arrangement, width=width)
    out_of, into, untouched = range(100), range(255, 55, -2), range(0, 256, 2)
    before = reader.contents(untouched)
    writer.save("prompt", out_of)
    reader.start_load("prompt", into)
    assert reader.loaded() == [("prompt", "whole", 25)]
    assert torch.equal(reader.contents(into), writer.contents(out_of))
    assert torch.equal(reader.contents(untouched), before)

    reader.save("back", into)
    writer.start_load("back", range(100, 200))
    assert writer.loaded() == [("back", "whole", 25)]
    assert torch.equal(writer.contents(range(100, 200)), writer.contents(out_of))


def test_workers_that_hold_different_numbers_of_heads_share_objects(new_engine):
    whole, halves = new_engine(), [new_engine("heads_inside", range(2)), new_engine("by_block", range(2, 4))]
    for half in halves:
        half.save("prompt", range(8))
    whole.start_load("prompt", range(8))
    assert whole.loaded() == [("prompt", "whole", 2)]
    assert torch.equal(
        whole.contents(range(8)), torch.cat([half.contents(range(8)) for half in halves], dim=3)
    )


def test_a_load_may_want_only_the_middle_of_a_chunk(new_engine):
    engine = new_engine()
    engine.save("prompt", range(4))
    engine.loader.start(Load("prompt", [Chunk(b"prompt 0", 0, 4, [20, 10], offset=1)], Mark(DEVICE)))
    assert engine.loaded() == [("prompt", "whole", 1)]
    assert torch.equal(engine.contents([20, 10]), engine.contents([1, 2]))


def test_a_load_stops_at_a_hole_and_leaves_the_blocks_after_it_alone(new_engine):
    engine = new_engine()
    engine.save("prompt", range(12))
    before = engine.contents(range(112, 200))
    engine.start_load("prompt", range(100, 200))
    assert engine.loaded() == [("prompt", "miss", 3)]
    assert torch.equal(engine.contents(range(100, 112)), engine.contents(range(12)))
    assert torch.equal(engine.contents(range(112, 200)), before)
    assert len(engine.rings[0].free) == engine.rings[0].slots


def test_a_short_load_passes_long_ones_that_fill_the_ring(new_engine, valved):
    pool, valve = valved
    engine = new_engine(pool=pool)
    engine.save("long", range(64))
    engine.save("short", range(64, 68))
    valve.hold(received=0)
    engine.start_load("long", range(68, 132))
    engine.start_load("long", range(132, 196))
    wait_until(lambda: not engine.rings[0].free, "the long loads have every slot")
    engine.start_load("short", range(196, 200))
    wait_until(lambda: engine.loader._reads[0].load.request == "short", "the short load is first in line")
    valve.release()
    assert engine.loaded(3) == [("short", "whole", 1), ("long", "whole", 16), ("long", "whole", 16)]
    assert torch.equal(engine.contents(range(68, 200)), engine.contents([*range(64), *range(68)]))


@pytest.mark.parametrize(("stall_s", "asking"), [(PATIENCE_S, {"short"}), (0.01, {"short", "long"})])
def test_a_long_load_asks_for_nothing_before_a_shorter_one_has_or_has_stalled(
    new_engine, valved, monkeypatch, stall_s, asking
):
    monkeypatch.setattr(Loader, "STALL_S", stall_s)
    pool, valve = valved
    engine = new_engine(pool=pool)
    engine.save("long", range(100))
    engine.save("short", range(32))
    valve.hold(received=0)
    engine.start_load("short", range(100, 132))
    engine.start_load("long", range(132, 232))
    wait_until(
        lambda: len(engine.loader._loads) == 2 and len(engine.loader._reads) >= 2 * len(asking), "both began"
    )
    assert {read.load.request for read in engine.loader._reads} == asking
    valve.release()
    assert sorted(engine.loaded(2)) == [("long", "whole", 25), ("short", "whole", 8)]


def test_a_load_that_falls_behind_recomputing_is_given_up(new_engine, valved):
    pool, valve = valved
    engine = new_engine(pool=pool)
    engine.save("prompt", range(64))
    before = engine.contents(range(64, 128))
    valve.hold(received=0)
    engine.start_load("prompt", range(64, 128), race=Race(recompute_s=1))
    assert engine.loaded() == [("prompt", "slower", 0)]
    valve.release()
    engine.start_load("prompt", range(128, 192))
    assert engine.loaded() == [("prompt", "whole", 16)]
    assert torch.equal(engine.contents(range(64, 128)), before)


def test_blocks_are_released_once_copied_though_the_pool_is_silent(new_engine, shared_pool):
    engine = new_engine()
    expected = engine.contents(range(8))
    with all_paused(shared_pool):
        save = engine.start_save("prompt", range(8))
        wait_until(lambda: engine.saver.take_results() == [save], "the blocks are released")
        assert not save.ended.is_set()
        for layer in engine.layers:
            layer.zero_()
    assert save.ended.wait(PATIENCE_S)
    engine.start_load("prompt", range(8))
    assert engine.loaded() == [("prompt", "whole", 2)]
    assert torch.equal(engine.contents(range(8)), expected)


@pytest.mark.parametrize("why", ["it has waited too long", "the engine needs its blocks"])
def test_what_finds_no_room_in_the_ring_is_dropped_when(why, new_engine, shared_pool):
    engine = new_engine(patience_s=0.2 if "waited" in why else 10 * PATIENCE_S)
    with all_paused(shared_pool):
        save = engine.start_save("prompt", range(40))
        if "needs" in why:
            engine.saver.drop_what_finds_no_room()
        wait_until(lambda: engine.saver.take_results() == [save], "the blocks are released")
    assert save.ended.wait(PATIENCE_S)
    saved = engine.tally.take()
    assert (sum(saved["saved_objects:stored"]), sum(saved["saved_objects:dropped"])) == (8 * HEADS, 2 * HEADS)


def test_a_thread_that_dies_tells_the_engine(new_engine):
    engine = new_engine()
    engine.loader.start(Load("prompt", [Chunk(b"no such group", 1, 4, [0])], Mark(DEVICE)))
    with pytest.raises(RuntimeError, match="has stopped"):
        engine.loaded()
