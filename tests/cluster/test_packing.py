"""Packed objects: every reader gets the raw bytes, whatever the layout and whatever befalls the pool."""

import json
import os
import signal
from collections.abc import Callable
from pathlib import Path
from typing import Any

import kvtarn
import pytest
from harness import KIB, MIB, Pool, missing, payload, wait_until
from harness.state import LAYOUT, overflowing_state, state

PACKED_SHARE = 23 / 32
MakePool = Callable[..., Pool]


def publish(client: kvtarn.Client, objects: dict, **options: Any) -> dict:
    assert {put.value for put in client.publish(objects, objects.values(), **options)} == {"stored"}
    return objects


def states(name: str, count: int, size: int, grouped: bool = False) -> dict:
    names = [f"{name}-{i}" for i in range(count)]
    keys = kvtarn.group_keys(names) if grouped else names
    return {key: state(each, size) for key, each in zip(keys, names, strict=True)}


def mixture(name: str) -> dict:
    """In pieces, in whole copies and in runs."""
    return (
        states(f"{name}-large", 4, 3 * MIB)
        | states(f"{name}-small", 4, 64 * KIB)
        | states(f"{name}-run", 24, 256 * KIB, grouped=True)
    )


def check_restored(client: kvtarn.Client, objects: dict) -> None:
    buffers = [bytearray(len(data)) for data in objects.values()]
    assert client.restore(objects, buffers).count == len(objects)
    assert buffers == list(objects.values())


def stored_bytes(pool: Pool) -> int:
    return sum(row["bytes"] for row in json.loads(pool.run("namespaces", "--json").stdout))


@pytest.mark.without_near_copies("its reads must depend on the nodes that hold the pieces")
def test_state_costs_nine_tenths_with_parity_and_outlives_one_node_after_another(make_pool: MakePool) -> None:
    pool = make_pool(meta=1, nodes=7)
    writer, reader = pool.client(layout=LAYOUT), pool.client()
    objects = publish(writer, states("chunk", 16, 4 * MIB))
    size = 16 * 4 * MIB
    # On busy cores a Put may give a node up, and send its pieces again.
    sent_again = writer.counters()["slow_transfers_moved"] + writer.counters()["broken_transfers"]
    excess = pool.total("payload_bytes_received") - 1.25 * PACKED_SHARE * size
    assert 0 <= excess <= sent_again * 1.25 * PACKED_SHARE * 4 * MIB
    wait_until(lambda: stored_bytes(pool) == PACKED_SHARE * size, "the namespace's count")
    assert "packed from 4 MiB" in pool.run("explain", "chunk-0").stdout
    check_restored(reader, objects)
    assert writer.counters()["bytes_packed"] == size
    assert reader.counters()["bytes_unpacked"] == reader.counters()["bytes_restored"] == size

    objects |= publish(writer, mixture("more"))
    pool.kill("store-a")
    check_restored(reader, objects)
    pool.wait_for_repair()
    pool.kill("store-b")
    check_restored(reader, objects)
    assert reader.counters()["bytes_rebuilt"] > 0
    assert reader.counters()["checksum_failures"] == 0


def test_one_prompt_may_have_every_layout_and_form(make_pool: MakePool) -> None:
    pool = make_pool(meta=1, nodes=6)
    other = kvtarn.Layout("bfloat16", planes=4, block_tokens=16, row=64)
    size = 512 * KIB
    objects = states("prompt", 32, size, grouped=True)
    keys = list(objects)
    objects[keys[17]] = payload("random", size)
    for place in (16, 20, 21):  # The first of a run, and two in its midst.
        objects[keys[place]] = overflowing_state(str(place), size)
    objects[keys[24]] = objects[keys[24]][:-1]  # No whole number of blocks.
    writer = pool.client(layout=LAYOUT)
    publish(pool.client(), {key: objects[key] for key in keys[:4]})
    publish(
        writer,
        {key: objects[key] for key in keys[4:10]},
        layout=other,
    )
    results = [put.value for put in writer.publish(keys, objects.values())]
    assert results == ["exists"] * 10 + ["stored"] * 22
    assert writer.counters()["bytes_overflowed"] == 5 * size - 1
    assert writer.counters()["bytes_packed"] == 23 * size
    for reader in (writer, pool.client(), pool.client(layout=other)):
        check_restored(reader, objects)
        assert not missing(reader, objects)


def test_buffers_are_raw_in_size_and_may_be_scattered(make_pool: MakePool) -> None:
    client = make_pool(meta=1, nodes=6).client(layout=LAYOUT)
    size = 2 * MIB

    def scattered(data: bytes | bytearray) -> list[memoryview]:
        cuts = [0, 1, 39, 4097, 4097, MIB + 3, size]
        return [memoryview(data)[begin:end] for begin, end in zip(cuts, cuts[1:], strict=False)]

    first, last = state("first", size), state("last", size)
    assert client.put("first", scattered(first)).value == client.put("last", last).value == "stored"
    assert client.counters()["bytes_packed"] == 2 * size
    for wrong in (size - 2, size + 2, int(size * PACKED_SHARE)):
        result = client.restore(["first"], [bytearray(wrong)])
        assert (result.count, result.stopped_by) == (0, "size")
    buffers = [bytearray(size) for _ in range(3)]
    result = client.restore(["first", "none", "last"], [scattered(each) for each in buffers], past_gaps=True)
    assert (result.count, list(result.found)) == (1, [True, False, True])
    assert (bytes(buffers[0]), bytes(buffers[2])) == (first, last)


def on_ssd(pool: Pool, objects: dict) -> None:
    """Pushes them out of memory."""
    client = pool.client(namespace="filler")

    def is_on_ssd(key: str | bytes) -> bool:
        name = ["--hex", key.hex()] if isinstance(key, bytes) else [key]
        lines = pool.run("explain", *name).stdout.splitlines()
        places = [line for line in lines if line.split()[:1] == ["replica"]]
        return bool(places) and all("SSD of" in place for place in places)

    def fill_and_look() -> bool:
        for _ in range(8):
            client.put(os.urandom(16), payload("filler", 2 * MIB))
        return all(map(is_on_ssd, objects))

    wait_until(fill_and_look, "the demotions", timeout=90)


def find_on_ssd(pool: Pool, begins: bytes) -> tuple[Path, int]:
    ((segment, at),) = [
        (path, at) for path in pool.dir.glob("*/**/segment-*") if (at := path.read_bytes().find(begins)) >= 0
    ]
    return segment, at


def header_start(size: int) -> bytes:
    return b"".join(
        each.to_bytes(4, "little") for each in (1, size, LAYOUT.planes, LAYOUT.block_tokens, LAYOUT.row)
    )


def test_a_raw_object_that_has_the_very_bytes_of_a_packed_one_is_read_as_it_was_put(
    make_pool: MakePool,
) -> None:
    pool = make_pool(meta=1, nodes=1, replicas=1, memory="8MiB", ssd="128MiB")
    client = pool.client(layout=LAYOUT)
    objects = publish(client, states("packed", 1, MIB))
    on_ssd(pool, objects)
    segment, at = find_on_ssd(pool, header_start(MIB))
    stored = segment.read_bytes()[at : at + int(MIB * PACKED_SHARE)]
    objects |= publish(client, {"with-layout": stored}) | publish(pool.client(), {"without": stored})
    assert not missing(client, objects)
    assert client.restore(["without"], [bytearray(MIB)]).stopped_by == "size"


def test_a_damaged_header_is_rebuilt_from_parity(make_pool: MakePool) -> None:
    pool = make_pool(meta=1, nodes=6, memory="8MiB", ssd="64MiB")
    client = pool.client(layout=LAYOUT)
    objects = publish(client, states("packed", 1, 4 * MIB))
    on_ssd(pool, objects)
    segment, at = find_on_ssd(pool, header_start(4 * MIB))
    with segment.open("r+b") as file:
        file.seek(at + 8)
        file.write(b"\x01")  # Another layout, and a valid one.
        os.fsync(file.fileno())
    check_restored(client, objects)
    assert client.counters()["bytes_rebuilt"] > 0


@pytest.mark.parametrize("kept_in", ["ssd", "memory"])
def test_the_index_is_rebuilt_from_nodes_that_have_restarted(make_pool: MakePool, kept_in: str) -> None:
    pool = make_pool(meta=1, nodes=6, **({"memory": "8MiB", "ssd": "96MiB"} if kept_in == "ssd" else {}))
    objects = publish(pool.client(layout=LAYOUT), mixture("kept"))
    if kept_in == "ssd":
        on_ssd(pool, objects)
    pool.kill(*pool.names("node"), number=signal.SIGKILL if kept_in == "ssd" else signal.SIGTERM)
    pool.kill(*pool.names("meta"))
    for name in pool.names("node") + pool.names("meta"):
        pool.restart(name)
    reader = pool.client()
    wait_until(lambda: reader.probe(objects).count == len(objects), "the inventories", timeout=90)
    check_restored(reader, objects)
    assert reader.counters()["bytes_unpacked"] == sum(map(len, objects.values()))


def test_a_backup_that_takes_over_knows_what_is_packed(make_pool: MakePool) -> None:
    pool = make_pool(meta=3, nodes=6)
    client = pool.client(layout=LAYOUT)
    objects = publish(client, mixture("logged"))
    pool.kill(pool.busiest_leader())
    check_restored(client, objects)


def test_calls_that_need_more_than_the_staging_all_end(make_pool: MakePool) -> None:
    client = make_pool(meta=1, nodes=6, memory="128MiB").client(layout=LAYOUT, timeout=120)
    data = state("large", 32 * MIB)
    keys = [f"large-{i}" for i in range(8)]
    publishes = [client.start_publish([key], [data]) for key in keys]
    assert [call.result()[0].value for call in publishes] == ["stored"] * len(keys)
    buffers = [bytearray(len(data)) for _ in keys]
    restores = [client.start_restore([key], [buffer]) for key, buffer in zip(keys, buffers, strict=True)]
    assert [call.result().count for call in restores] == [1] * len(keys)
    assert all(buffer == data for buffer in buffers)
    assert client.counters()["bytes_unpacked"] == client.counters()["bytes_packed"] == len(keys) * len(data)


@pytest.mark.parametrize("ending", ["cancel", "close"])
def test_a_restore_that_is_cut_short_leaves_its_buffers_alone(make_pool: MakePool, ending: str) -> None:
    pool = make_pool(meta=1, nodes=6)
    objects = publish(pool.client(layout=LAYOUT), states("chunk", 12, 4 * MIB))
    for _ in range(4):
        client = pool.client()
        buffers = [bytearray(4 * MIB) for _ in objects]
        call = client.start_restore(objects, buffers)
        while not call.done() and client.counters()["chunks_restored"] == 0:
            os.sched_yield()
        client.close() if ending == "close" else call.cancel()
        found = call.result().found
        at_the_end = [bytes(each) for each in buffers]
        client.close()  # Its threads have ended.
        assert buffers == at_the_end
        assert all(
            buffer == data for buffer, data, ok in zip(buffers, objects.values(), found, strict=True) if ok
        )
