"""Each key of a run keeps its own promises, whatever becomes of its neighbours."""

import itertools
import os
import random
import shutil
from collections.abc import Callable

import kvtarn
import pytest
from harness import KIB, MIB, payload
from harness.pool import Pool
from harness.program import wait_until

WITH_DRIVES = {"memory": "32MiB", "ssd": "256MiB", "node_flag": ["--ssd-writes-per-day=0"]}
ODD_SIZES = (1, 3, 4095, 4097, 16 * KIB + 1, 64 * KIB - 1, 64 * KIB, 256 * KIB + 2, MIB + 3)
Chunks = dict[bytes, bytes]


def prompt(name: str, count: int, size: int, writer: str = "") -> Chunks:
    keys = kvtarn.group_keys(f"{name}/{n}" for n in range(count))
    return {key: payload(writer + key.hex(), size) for key in keys}


def scattered(data: bytes | bytearray, chance: random.Random) -> list[memoryview]:
    cuts = sorted({0, len(data), *(chance.randrange(len(data)) for _ in range(3))})
    return [memoryview(data)[begin:end] for begin, end in itertools.pairwise(cuts)]


def publish(client: kvtarn.Client, chunks: Chunks) -> list[str]:
    chance = random.Random(1)
    return [each.value for each in client.publish(chunks, [scattered(c, chance) for c in chunks.values()])]


def absent(client: kvtarn.Client, chunks: Chunks, keys: list[bytes] | None = None) -> list[bytes]:
    """Those that one restore does not find. Wrong bytes fail the test."""
    keys, chance = keys or list(chunks), random.Random(2)
    buffers = [bytearray(len(chunks[key])) for key in keys]
    found = client.restore(keys, [scattered(each, chance) for each in buffers], past_gaps=True).found
    assert [n for n, key in enumerate(keys) if found[n] and buffers[n] != chunks[key]] == []
    return [key for n, key in enumerate(keys) if not found[n]]


def restart_whole(pool: Pool) -> None:
    pool.down()
    pool.up()
    pool.wait_healthy()


def push_to_drives(client: kvtarn.Client, name: str) -> None:
    for n in range(40):
        publish(client, prompt(f"{name}{n}", 4, MIB))


@pytest.mark.without_near_copies("its reads must come from the drives")
@pytest.mark.parametrize(("replicas", "shards"), [(None, 4), (2, 3)])
def test_any_choice_of_odd_members_is_read_from_memory_drives_and_parity(
    make_pool: Callable[..., Pool], replicas: int | None, shards: int
) -> None:
    pool = make_pool(meta=1, nodes=6, meta_flag=[f"--shards={shards}"], **WITH_DRIVES)
    client = pool.client(replicas=replicas)
    prompts = [prompt(f"odd{size}", 32 if size > MIB else 70, size) for size in ODD_SIZES]
    for chunks in prompts:
        assert set(publish(client, chunks)) == {"stored"}
    chance = random.Random(3)

    def check() -> None:
        for chunks in prompts:
            keys = list(chunks)
            for choice in (keys, keys[::-1], keys[1::2], keys[-1:], chance.choices(keys, k=40)):
                assert not absent(client, chunks, choice)

    check()
    push_to_drives(client, "filler")
    check()
    pool.kill("store-a")
    check()
    wait_until(lambda: pool.status()["meta"][0]["counters"]["replicas_lost"] > 0, "the loss to be noticed")
    wait_until(lambda: pool.status()["under_replicated"] == 0, "the repair", timeout=120)
    pool.kill("store-b")
    check()
    # The index must now be rebuilt with the help of the repaired replicas' lists.
    for name in (*pool.names("node")[2:], "meta-a", "store-b", "store-a"):
        pool.restart(name)
    pool.wait_healthy()
    check()


def test_overlapping_writers_have_one_winner_for_each_key(make_pool: Callable[..., Pool]) -> None:
    pool = make_pool(meta=1, nodes=5)
    clients = [pool.client() for _ in range(5)]
    chance = random.Random(4)
    for turn in range(30):
        offers = []
        for writer in range(len(clients)):
            items = list(prompt(f"race{turn}", 48, 40 * KIB + 1, str(writer)).items())
            offers.append(chance.choices(items, k=40) if writer % 2 else items[chance.randrange(24) :])
        calls = [
            client.start_publish([key for key, _ in offer], [data for _, data in offer])
            for client, offer in zip(clients, offers, strict=True)
        ]
        winners: Chunks = {}
        for offer, call in zip(offers, calls, strict=True):
            for (key, data), result in zip(offer, call.result(), strict=True):
                assert result.cached
                if result.value == "stored":
                    assert key not in winners
                    winners[key] = data
        assert winners.keys() == {key for offer in offers for key, _ in offer}
        assert not absent(clients[0], winners)


@pytest.mark.without_near_copies("its reads must come from the drives")
def test_a_members_remove_outlives_a_failover_a_restart_and_old_drives(
    make_pool: Callable[..., Pool],
) -> None:
    pool = make_pool(meta=3, nodes=5, **WITH_DRIVES)
    client = pool.client()
    chunks = prompt("kept", 64, 100 * KIB + 1)
    keys = list(chunks)
    assert set(publish(client, chunks)) == {"stored"}
    push_to_drives(client, "filler")
    pool.down()
    drives = [path.parent for path in pool.dir.rglob("catalogue.db")]
    for n, drive in enumerate(drives):
        shutil.copytree(drive, pool.dir / "copies" / str(n))
    pool.up()
    pool.wait_healthy()

    removed, renewed = keys[3::7], keys[5::7]
    assert all(client.remove(key) for key in removed + renewed)
    later = {key: data for key, data in prompt("kept", 64, 100 * KIB + 1, "b").items() if key not in removed}
    assert publish(client, later) == ["stored" if key in renewed else "exists" for key in later]
    chunks |= {key: later[key] for key in renewed}
    assert absent(client, chunks) == removed
    pool.kill(pool.busiest_leader())
    assert absent(client, chunks) == removed
    push_to_drives(client, "more")
    restart_whole(pool)
    assert absent(client, chunks) == removed

    pool.down()
    for n, drive in enumerate(drives):
        shutil.rmtree(drive)
        (pool.dir / "copies" / str(n)).rename(drive)
    pool.up()
    pool.wait_healthy()
    assert set(removed) <= set(absent(client, chunks)) <= set(removed + renewed)


@pytest.mark.without_near_copies("its reads must come from the drives")
@pytest.mark.parametrize("replicas", [None, 2])
def test_a_member_that_is_damaged_on_one_drive_is_still_read(
    make_pool: Callable[..., Pool], replicas: int | None
) -> None:
    pool = make_pool(meta=1, nodes=6, **WITH_DRIVES)
    client = pool.client(replicas=replicas)
    size = 256 * KIB
    prompts = [prompt(f"hurt{n}", 32, size) for n in range(8)]
    for chunks in prompts:
        assert set(publish(client, chunks)) == {"stored"}
    push_to_drives(client, "filler")
    push_to_drives(client, "more")
    marks = [list(chunks.values())[21][n % 4 * size // 4 + 64 :][:32] for n, chunks in enumerate(prompts)]
    holders: list[list[str]] = [[] for _ in prompts]  # The first of each has the bad bytes.
    for path in pool.dir.rglob("segment-0000"):
        stored = path.read_bytes()
        with open(path, "r+b") as segment:
            for mark, nodes in zip(marks, holders, strict=True):
                if (at := stored.find(mark)) < 0:
                    continue
                if not nodes:
                    os.pwrite(segment.fileno(), bytes(len(mark)), at)
                nodes.append(path.parent.name)
            os.fsync(segment)
    assert all(holders)
    for n, chunks in enumerate(prompts):
        assert not absent(client, chunks, list(chunks)[21:22] if n < 4 else None)
        assert not absent(client, chunks)
    assert client.counters()["checksum_failures"] > 0

    def all_found() -> bool:
        for chunks, (_, *sound) in zip(prompts, holders, strict=True):
            if not replicas:  # A reader may do without a piece that is late.
                assert not absent(client, chunks)
                continue
            # Readers may keep to the sound copy for as long as it answers.
            with pool.client(timeout=1) as reader, pool.paused(*sound):
                absent(reader, chunks, list(chunks)[21:22])
        return bool(pool.status()["meta"][0]["counters"]["replicas_damaged"] == len(prompts))

    wait_until(all_found, "the bad replicas to go")
    pool.wait_healthy()
    pool.kill("store-c")
    assert not any(absent(client, chunks) for chunks in prompts)


def test_a_warm_restart_keeps_so_many_runs_that_their_lists_borrow_memory(
    make_pool: Callable[..., Pool],
) -> None:
    pool = make_pool(meta=1, nodes=1, replicas=1, memory="128MiB")
    client = pool.client()
    keys = [
        group + b"/%d" % member
        for run in range(12_000)  # The node takes up 8,192 before it first settles its loan.
        for group in kvtarn.group_keys([str(run)])
        for member in range(16)
    ]
    calls = [keys[first : first + 4096] for first in range(0, len(keys), 4096)]
    for call in calls:
        assert {each.value for each in client.publish(call, [bytes(256)] * len(call))} == {"stored"}
    pool.restart("store-a")
    pool.wait_healthy()
    assert sum(client.lookup(call) for call in calls) == len(keys)
