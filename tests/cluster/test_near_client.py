"""A client's side of near copies (docs/near-copies.md), in a real pool."""

import contextlib
import ctypes
import mmap
import os
import random
import time
import uuid
from collections.abc import Callable
from pathlib import Path

import kvtarn
import numpy
import pytest
from harness import KIB, MIB, Pool, wait_until
from harness.program import open_files
from kvtarn import _native

COUNT, SIZE = 6, 1280 * KIB
KEYS = [f"chunk-{n}" for n in range(COUNT)]
LAYOUTS = {"raw": None, "packed": kvtarn.Layout("bfloat16", planes=2, block_tokens=16, row=128)}
STATE = numpy.random.default_rng(1).integers(1 << 16, size=(COUNT, SIZE // 2), dtype="u2") & 0x81FF | 0x3C00


@pytest.fixture
def near_pool(make_pool: Callable[..., Pool]) -> Pool:
    return make_pool(meta=1, nodes=4, memory="256MiB", near_copies=True)


def near_bytes_of_a_restore(client: kvtarn.Client, meanwhile: Callable[[], None] = lambda: None) -> int:
    before, buffers = client.counters()["bytes_from_near_copies"], numpy.zeros_like(STATE)
    call = client.start_restore(KEYS, buffers)
    while not call.done():
        meanwhile()
    assert call.result().count == COUNT and numpy.array_equal(buffers, STATE)
    return client.counters()["bytes_from_near_copies"] - before


def map_region(pool: Pool) -> mmap.mmap:
    files = open_files(pool["store-a"].pid)
    (region,) = (file for file, target in files.items() if "memfd:kvtarn-shared-buffers" in target)
    with region.open("r+b") as file:
        return mmap.mmap(file.fileno(), 0)


@pytest.mark.parametrize("form", LAYOUTS)
def test_a_publish_leaves_copies_that_a_restore_and_a_get_find(near_pool: Pool, form: str) -> None:
    writer = near_pool.client(local_node="store-a", layout=LAYOUTS[form])
    reader = near_pool.client(local_node="store-a")

    def first_restore_is_near() -> bool:
        assert writer.clear() and all(put.cached for put in writer.publish(KEYS, STATE))
        return near_bytes_of_a_restore(reader) == STATE.nbytes

    # A client does without a node that it has yet to meet, or that is slow to answer.
    wait_until(first_restore_is_near, "the copies that a publish leaves")
    assert (writer.counters()["bytes_packed"] > 0) == (form == "packed")

    def get_is_near() -> bool:
        before = reader.counters()["bytes_from_near_copies"]
        assert reader.get(KEYS[0]) == STATE[0].tobytes()
        return reader.counters()["bytes_from_near_copies"] - before == SIZE

    wait_until(get_is_near, "a get of a near copy")


@pytest.mark.parametrize("form", LAYOUTS)
def test_every_byte_is_right_while_the_region_is_overwritten(near_pool: Pool, form: str) -> None:
    writer = near_pool.client(near_copies=False, layout=LAYOUTS[form])
    assert all(put.cached for put in writer.publish(KEYS, STATE))
    reader = near_pool.client(local_node="store-a")
    wait_until(lambda: near_bytes_of_a_restore(reader) == STATE.nbytes, "near copies")
    with map_region(near_pool) as region:

        def overwrite() -> None:
            region[random.randrange(8 * MIB)] ^= 1

        def has_met_many() -> bool:
            near_bytes_of_a_restore(reader, overwrite)
            return reader.counters()["bad_near_copies"] >= 5 * COUNT

        wait_until(has_met_many, "damaged copies")
    wait_until(lambda: near_bytes_of_a_restore(reader) == STATE.nbytes, "sound copies again")
    assert reader.counters()["guards_fired_under_lease"] == 0


def test_a_restore_lends_only_its_hits_and_they_outlast_the_client(near_pool: Pool) -> None:
    assert all(put.cached for put in near_pool.client(near_copies=False).publish(KEYS, STATE))
    reader, lent = near_pool.client(local_node="store-a"), []

    def read(loans: _native.Loans) -> list[bytes | None]:
        places = map(loans.get, range(COUNT))
        return [place and ctypes.string_at(place[0] + place[1], place[2]) for place in places]

    def all_are_lent() -> _native.Loans | None:
        loans, buffers = _native.Loans(), numpy.zeros_like(STATE)
        assert reader.start_restore(KEYS, buffers, _loans=loans).result().count == COUNT
        lent.append([slot is not None for slot in read(loans)])
        for buffer, state, is_lent in zip(buffers, STATE, lent[-1], strict=True):
            assert not buffer.any() if is_lent else numpy.array_equal(buffer, state)
        return loans if read(loans) == [state.tobytes() for state in STATE] else None

    loans = wait_until(all_are_lent, "loans")
    assert not any(lent[0])
    region = _native.Region(loans, 0)
    reader.close()
    assert all(read(loans))
    del loans
    assert region.limit_bytes() == 0


def test_a_forked_child_keeps_none_of_the_regions_memory(near_pool: Pool) -> None:
    client = near_pool.client(local_node="store-a")
    assert all(put.cached for put in client.publish(KEYS, STATE))
    wait_until(lambda: near_bytes_of_a_restore(client) == STATE.nbytes, "near copies")
    if (child := os.fork()) == 0:
        held = [os.path.realpath(file) for file in Path("/proc/self/fd").iterdir()]
        held.append(Path("/proc/self/maps").read_text())
        os._exit(any("memfd:kvtarn-shared-buffers" in each for each in held))
    assert os.waitpid(child, 0)[1] == 0


def test_a_full_node_has_room_for_ranks_before_their_first_restore(make_pool: Callable[..., Pool]) -> None:
    pool = make_pool(meta=1, nodes=1, memory="128MiB", near_copies=True)
    writer = pool.client(near_copies=False)
    for turn in range(20):
        writer.publish([f"{turn}-{key}" for key in KEYS], STATE)

    def earned_after_a_put() -> int:
        writer.put(uuid.uuid4().hex, bytes(MIB))  # Only Puts make a full node free any memory.
        return pool.node_status("store-a")["near_earned_bytes"]

    with pool.client(share_with=uuid.uuid4().hex, shared_bytes=8 * MIB):
        wait_until(lambda: earned_after_a_put() == 8 * MIB, "the ranks' room")
    wait_until(lambda: pool.node_status("store-a")["near_earned_bytes"] == 0, "that room to be given back")


@pytest.mark.parametrize("rights", ["--write=another/*", "--read=default"])
def test_a_client_leaves_nothing_in_the_region_of_a_token_that_it_once_had(
    make_pool: Callable[..., Pool], tmp_path: Path, rights: str
) -> None:
    pool = make_pool(meta=1, nodes=1, memory="256MiB", near_copies=True, token="the-token-of-this-test")
    own, file = pool.token("--write=default"), tmp_path / "token"

    def replace_token(token: str) -> None:
        (tmp_path / "draft").write_text(token)
        (tmp_path / "draft").rename(file)

    replace_token(own)
    client, peer = pool.client(token=None, token_file=file), pool.client(token=own)
    client.lookup(KEYS)
    replace_token(pool.token(rights))
    pool.kill("store-a")
    pool.restart("store-a")
    time.sleep(2.5)  # In which it would meet the new node.
    replace_token(own)

    def peer_finds_its_copies() -> bool:
        with contextlib.suppress(kvtarn.Rejected):
            stored = client.clear() and all(put.cached for put in client.publish(KEYS, STATE))
            return stored and near_bytes_of_a_restore(peer) == STATE.nbytes
        return False

    wait_until(peer_finds_its_copies, "copies in its own token's region")


def test_ranks_keep_their_own_buffers_only_while_their_node_is_away(near_pool: Pool) -> None:
    assert all(put.cached for put in near_pool.client(near_copies=False).publish(KEYS, STATE))
    name = uuid.uuid4().hex
    first, second = (
        near_pool.client(local_node="store-a", share_with=name, shared_bytes=16 * MIB) for _ in range(2)
    )

    def they_share() -> bool:
        near_bytes_of_a_restore(first)
        return near_bytes_of_a_restore(second) == STATE.nbytes

    def node_has_them() -> bool:
        return they_share() and near_pool.node_status("store-a")["near_bytes"] == STATE.nbytes

    wait_until(node_has_them, "copies in the node")
    near_pool.kill("store-a")
    wait_until(they_share, "a keeper among the ranks")
    near_pool.restart("store-a")
    wait_until(node_has_them, "the ranks to move back")
