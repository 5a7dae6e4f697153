"""Near copies that are verified and unpacked on the device, against real pools. Without a GPU a processor
runs the kernels. `./dev test gpu` runs this file on a real one."""

import ctypes
import random
import struct
import uuid
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import kvtarn
import pytest
import torch
import xxhash
from gpu_on_cpu import gpu_for
from harness import KIB, MIB, PATIENCE_S, Pool, wait_until
from kvtarn import _native
from kvtarn.engines import _pins, _placer
from kvtarn.engines._cache import Cache, Settings
from kvtarn.engines._cuda import CudaError
from kvtarn.engines._metrics import Tally
from kvtarn.engines._mover import Load, Loader, Save, Saver
from kvtarn.engines._paged import BlockGroup, Chunk, Mark, Ring
from kvtarn.engines._placer import Placer
from test_mover import DEVICE

BLOCK = 256 * KIB  # Of the checksum.
CHUNKS = 4
FORMS = {"raw": torch.float16, "packed": torch.bfloat16}


def state(shape: tuple[int, ...], dtype: torch.dtype) -> torch.Tensor:
    """Each channel has a scale of its own. One value in 200 is any bits at all, and mostly needs a patch."""
    if dtype == torch.uint8:
        return torch.randint(256, shape, dtype=dtype, device=DEVICE)
    scales = 2.0 ** torch.randint(-9, 9, (shape[0], 1, *shape[2:4], 1, shape[5]))
    values = ((torch.rand(shape) + 0.3) * scales * torch.randn(shape).sign()).to(dtype)
    bits = torch.randint(-(1 << 15), 1 << 15, shape, dtype=torch.int16)
    return torch.where(torch.rand(shape) < 0.005, bits, values.view(torch.int16)).view(dtype).to(DEVICE)


class Server:
    """Has saved a prompt from the first half of its blocks, and loads it into the second."""

    def __init__(self, pool: Pool, page: tuple[int, ...], dtype: torch.dtype, per: int = 1, **sharing: Any):
        """`page` is layers, heads, tokens and channels. A chunk has `per` blocks, and a head is a shard."""
        self.per, self.blocks = per, CHUNKS * per
        self.memory = state((page[0], 2 * self.blocks, 1, *page[1:]), dtype)
        tags = [struct.pack("<HH", 0, head) for head in range(page[1])]
        group = BlockGroup(list(self.memory), tags, is_shared=bool(sharing))
        size = group.block_bytes * per
        self.bytes = CHUNKS * size
        settings = Settings(address=pool.address, revision="r", timeout=PATIENCE_S, local_node="store-a")
        self.cache = Cache(settings, uuid.uuid4().hex, **sharing)
        self.ring, saving = (Ring([group], DEVICE, size, 4 * self.bytes) for _ in range(2))
        self.gpu: Any = gpu_for(DEVICE)
        self.placer = Placer([group], self.ring, self.gpu)
        self.loader = Loader(self.cache, self.ring, Tally(), PATIENCE_S, self.placer)
        self.names = kvtarn.group_keys([uuid.uuid4().hex for _ in range(CHUNKS)])
        saver = Saver(self.cache, saving, Tally(), PATIENCE_S)
        saver.start(save := Save(0, self.chunks(0), [], Mark(DEVICE)))
        assert save.ended.wait(PATIENCE_S)
        saver.close()

    def close(self) -> None:
        self.loader.close()
        self.cache.close()

    def chunks(self, first_block: int) -> list[Chunk]:
        starts = range(first_block, first_block + self.blocks, self.per)
        return [
            Chunk(n, 0, self.per, list(range(s, s + self.per)))
            for n, s in zip(self.names, starts, strict=True)
        ]

    def halves(self) -> tuple[torch.Tensor, ...]:
        return self.memory.view(torch.uint8).split(self.blocks, dim=1)

    def erase(self) -> None:
        self.halves()[1].fill_(0xEE)
        Mark(DEVICE).wait()

    def load(self) -> int:
        """Checks every byte, and returns how many were verified on the device."""
        self.erase()
        before = self.placer.verified_bytes
        self.loader.start(Load("prompt", self.chunks(self.blocks), Mark(DEVICE)))
        (result,) = wait_until(self.loader.take_results, "the load ends")
        assert result.load.outcome == "whole" and torch.equal(*self.halves())
        assert len(self.ring.free) == self.ring.slots
        return self.placer.verified_bytes - before

    def warm(self) -> None:
        wait_until(lambda: self.load() == self.bytes, "a load that is all near")

    def borrow(self) -> Any:
        chunks = self.chunks(self.blocks)
        keys = [key for chunk in chunks for key in self.ring.keys(chunk)]
        buffers = [buffer for slot, chunk in enumerate(chunks) for buffer in self.ring.objects(chunk, slot)]

        def lent() -> _native.Loans | None:
            assert all(self.cache.load(keys, buffers, _loans=(loans := _native.Loans())).result())
            return loans if all(map(loans.get, range(len(keys)))) else None

        return wait_until(lent, "every object is lent")

    def place(self, loans: Any) -> int:
        """On this thread, so the loader must be closed."""
        self.erase()
        return self.placer.place(list(enumerate(self.chunks(self.blocks))), loans, 0)


NewServer = Callable[..., Server]


@pytest.fixture
def near_pool(make_pool: Callable[..., Pool], request: pytest.FixtureRequest) -> Pool:
    return make_pool(meta=1, nodes=getattr(request, "param", 6), memory="256MiB", near_copies=True)


@pytest.fixture
def new_server(near_pool: Pool) -> Iterator[NewServer]:
    made: list[Server] = []

    def make(*arguments: Any, **options: Any) -> Server:
        made.append(Server(near_pool, *arguments, **options))
        return made[-1]

    yield make
    for server in made:
        server.close()


def slot_of(loan: tuple[int, ...]) -> memoryview:
    return memoryview((ctypes.c_ubyte * loan[2]).from_address(loan[0] + loan[1])).cast("B")


@pytest.mark.parametrize(("near_pool", "cuts"), [(5, {1, 3}), (6, {1, 2, 4})], indirect=["near_pool"])
def test_raw_objects_of_every_awkward_size_match_the_clients_checksum(
    new_server: NewServer, cuts: set[int]
) -> None:
    """The hash has a routine for each of these last blocks, and pieces begin at any address."""
    tails = [1, 2, 3, 4, 8, 9, 16, 17, 33, 97, 128, 129, 160, 240, 241, 256, 1024, 1025]
    sizes = [32 * KIB, *(BLOCK + tail for tail in tails), 2 * BLOCK + 1, 3 * BLOCK + 100, 9 * BLOCK + 1]
    forms = set()
    for size in sizes:
        server = new_server((1, 1, 1, size), torch.uint8)
        server.warm()
        assert server.placer.failed_objects == 0, size
        forms |= {loan[4:6] for loan in map(server.borrow().get, range(CHUNKS))}
        server.close()
    assert {pieces for pieces, _ in forms} >= cuts and max(member for _, member in forms) > 0


@pytest.mark.parametrize(
    ("page", "per"),
    [
        ((8, 2, 16, 256), 16),
        ((5, 1, 64, 576), 4),
        ((3, 3, 37, 41), 7),
        ((2, 1, 9001, 3), 1),
        ((1, 2, 301, 1), 99),
    ],
)
def test_packed_objects_come_back_bit_for_bit(new_server: NewServer, page: tuple[int, ...], per: int) -> None:
    server = new_server(page, torch.bfloat16, per)
    server.warm()
    assert server.placer.failed_objects == 0
    assert server.borrow().get(0)[3] == server.bytes // CHUNKS // page[1], "it was not packed"


def test_ranks_borrow_even_objects_of_one_tile(new_server: NewServer) -> None:
    server = new_server((1, 1, 101, 7), torch.bfloat16, share_with=uuid.uuid4().hex)
    server.warm()
    assert server.placer.failed_objects == 0 and server.borrow().get(0)[3] > 0


def test_slots_span_windows_and_chunks_span_lanes(
    new_server: NewServer, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(_pins, "WINDOW_BYTES", 64 * KIB)
    monkeypatch.setattr(_placer, "LANE_BYTES", 600 * KIB)
    server = new_server((4, 3, 16, 128), torch.bfloat16, 16)
    server.warm()
    assert server.placer.failed_objects == 0


@pytest.mark.parametrize("form", FORMS)
def test_a_slot_with_one_wrong_bit_reaches_no_block(new_server: NewServer, form: str) -> None:
    server = new_server((4, 1, 16, 256), FORMS[form], 32)
    server.loader.close()
    loans = server.borrow()
    slot = slot_of(loans.get(2))
    for place in [*range(0, 48, 4), len(slot) - 1, *random.Random(0).sample(range(len(slot)), 10)]:
        slot[place] ^= 1
        assert server.place(loans) == 2
        assert (server.halves()[1][:, 64:96] == 0xEE).all()
        slot[place] ^= 1
    assert server.place(loans) == CHUNKS and torch.equal(*server.halves())


@pytest.mark.parametrize("form", FORMS)
def test_a_load_is_whole_though_a_slot_changes_while_it_is_copied(new_server: NewServer, form: str) -> None:
    server = new_server((4, 2, 16, 256), FORMS[form], 8)
    server.warm()
    victim, copy = server.borrow().get(3), server.gpu.copy
    slot, half = slot_of(victim), victim[2] // 2

    def copy_and_interfere(lane: int, to: int, source: int, size: int) -> None:
        if source != victim[0] + victim[1]:
            return copy(lane, to, source, size)
        copy(lane, to, source, half)
        server.gpu.wait()
        slot[:] = bytes(len(slot))
        return copy(lane, to + half, source + half, size - half)

    server.gpu.copy = copy_and_interfere
    assert server.load() < server.bytes and server.placer.failed_objects == 1
    assert server.cache._client.counters()["bad_near_copies"] == 1
    server.gpu.copy = copy
    server.warm()


def test_a_writers_nonsense_is_refused_though_its_checksum_is_right(new_server: NewServer) -> None:
    server = new_server((2, 1, 37, 100), torch.bfloat16, 8)
    server.loader.close()
    loans = server.borrow()
    assert server.place(loans) == CHUNKS
    last = loans.get(
        CHUNKS - 1
    )  # A failure drops the pins from there on, which `Forged` could not make again.
    slot, sound = slot_of(last), bytes(slot_of(last))
    assert last[3] > 0 and last[4] == 1 and len(slot) <= BLOCK

    class Forged:
        def get(self, index: int) -> tuple[int, ...]:
            high, low = divmod(xxhash.xxh3_128_intdigest(slot, seed=last[5]), 1 << 64)
            return (*last[:6], high, low, 0, 0) if index == CHUNKS - 1 else loans.get(index)

    assert server.place(Forged()) == CHUNKS
    # Each word of the header, the ends of patches, and then bases and values.
    for place in [*range(0, 56, 4), 200, 1000]:
        for word in (0, 1, 2, 0x8000, 0x7FFFFFFF, 0xFFFFFFFF):
            slot[:] = sound
            assert server.place(loans) == CHUNKS
            struct.pack_into("<I", slot, place, word)
            assert server.place(Forged()) == CHUNKS - (slot != sound), (place, word)
            assert slot == sound or (server.halves()[1][:, -8:] == 0xEE).all()


def regions_mapped() -> int:
    return Path("/proc/self/maps").read_text().count("kvtarn-shared-buffers")


def test_a_dead_nodes_region_is_let_go_and_the_next_one_used(new_server: NewServer, near_pool: Pool) -> None:
    before = regions_mapped()
    server = new_server((4, 2, 16, 256), torch.bfloat16, 8)
    server.warm()
    assert server.placer.has_pins() and regions_mapped() > before
    near_pool.kill("store-a")
    wait_until(lambda: not server.placer.has_pins() and regions_mapped() == before, "the region is let go")
    server.load()
    near_pool.restart("store-a")
    server.warm()


@pytest.mark.parametrize("near_pool", [1], indirect=True)
def test_pins_follow_a_region_that_shrinks(new_server: NewServer, near_pool: Pool) -> None:
    server = new_server((16, 4, 16, 256), torch.bfloat16, 16)
    server.warm()
    region = _native.Region(server.borrow(), 0)
    (windows,) = server.placer._pins._windows.values()
    pinned, writer = max(windows.values()), near_pool.client(near_copies=False)

    def has_shrunk() -> bool:
        writer.publish([uuid.uuid4().hex for _ in range(16)], [bytes(4 * MIB)] * 16)
        return region.limit_bytes() < pinned

    wait_until(has_shrunk, "the node takes its memory back")
    wait_until(lambda: max(windows.copy().values(), default=0) <= region.limit_bytes(), "the pins follow")


def test_a_gpu_that_cannot_pin_leaves_the_work_to_the_client(new_server: NewServer) -> None:
    server = new_server((4, 2, 16, 256), torch.bfloat16, 8)
    server.borrow()

    def refuse(address: int, size: int) -> None:
        raise CudaError("CUDA_ERROR_OUT_OF_MEMORY")

    server.gpu.pin = refuse
    wait_until(lambda: server.load() == 0 and server.placer.new_loans() is None, "it borrows no more")


def test_a_block_that_does_not_exist_stops_the_loader_and_not_the_device(new_server: NewServer) -> None:
    server = new_server((4, 2, 16, 256), torch.bfloat16)
    server.loader.start(Load("prompt", [Chunk(server.names[0], 0, 1, [2 * server.blocks])], Mark(DEVICE)))
    with pytest.raises(RuntimeError, match="has stopped"):
        wait_until(server.loader.take_results, "the loader stops")
