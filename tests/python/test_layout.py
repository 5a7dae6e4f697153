"""kvtarn.Layout, and what it does to a publish."""

import asyncio
import dataclasses
import pickle
from typing import Any

import kvtarn
import numpy
import pytest
from harness import Pool

SIZES: dict[str, Any] = {"planes": 3, "block_tokens": 16, "row": 64}
LAYOUT = kvtarn.Layout("bfloat16", **SIZES)


def state(layout: kvtarn.Layout = LAYOUT, blocks: int = 16) -> numpy.ndarray:
    """Its channels lie so far apart that it packs only under this layout."""
    dice = numpy.random.default_rng(1)
    scales = dice.integers(20, 220, (layout.planes, 1, layout.row), numpy.uint16) << 7
    shape = (blocks, layout.planes, layout.block_tokens, layout.row)
    return scales + (dice.integers(0, 1 << 16, shape, numpy.uint16) & 0x81FF)


@pytest.mark.parametrize(
    ("change", "error", "message"),
    [
        ({"dtype": "float16"}, ValueError, "only 'bfloat16' packs, not 'float16'"),
        ({"dtype": numpy.float32}, TypeError, "must be the str 'bfloat16'"),
        ({"planes": 0}, ValueError, "planes must be at least 1, not 0"),
        ({"row": -64}, ValueError, "row must be at least 1"),
        ({"row": 64.0}, TypeError, "row must be a whole number, not 64.0"),
        ({"block_tokens": True}, TypeError, "block_tokens must be a whole number"),
        ({"block_tokens": "16"}, TypeError, "block_tokens must be a whole number"),
        ({"planes": 2**32 + 3}, ValueError, "an object at most 268435456"),
        ({"planes": numpy.int32(2**30)}, ValueError, "an object at most 268435456"),
    ],
)
def test_a_bad_layout_is_explained(change: dict, error: type[Exception], message: str) -> None:
    with pytest.raises(error, match=message):
        dataclasses.replace(LAYOUT, **change)


def test_a_layout_is_a_value() -> None:
    assert {pickle.loads(pickle.dumps(LAYOUT)), kvtarn.Layout("bfloat16", **SIZES)} == {LAYOUT}
    assert LAYOUT.block_bytes == state(blocks=1).nbytes


def test_only_a_layout_is_taken_for_one(client: kvtarn.Client) -> None:
    with pytest.raises(TypeError, match=r"must be a kvtarn\.Layout or None, not tuple"):
        kvtarn.Client(client.address, layout=(3, 16, 64))  # type: ignore[arg-type]
    with pytest.raises(TypeError, match=r"must be a kvtarn\.Layout or None, not str"):
        client.publish(["a"], [b"A"], layout="bfloat16")  # type: ignore[arg-type]


def test_state_is_packed_and_a_reader_needs_no_layout(shared_pool: Pool, client: kvtarn.Client) -> None:
    raw = state()
    with shared_pool.client(namespace=client.namespace, layout=LAYOUT, near_copies=False) as writer:
        assert writer.put("state", list(raw)) == kvtarn.PutResult.STORED
        assert writer.counters()["bytes_packed"] == raw.nbytes
    back = numpy.zeros_like(raw)
    assert client.restore(["state"], [back]).count == 1
    assert back.tobytes() == client.get("state") == raw.tobytes()


def test_a_calls_layout_replaces_the_clients(shared_pool: Pool, namespace: str) -> None:
    other = kvtarn.Layout("bfloat16", planes=1, block_tokens=32, row=96)
    raw = state(other)

    async def publish() -> None:
        async with kvtarn.AsyncClient(shared_pool.address, namespace, timeout=60, layout=LAYOUT) as client:
            await client.publish(["under the wrong layout"], [raw])
            assert client.blocking.counters()["bytes_packed"] == 0
            await client.publish(["under its own"], [raw], layout=other)
            assert client.blocking.counters()["bytes_packed"] == raw.nbytes
            assert (
                await client.get("under the wrong layout")
                == await client.get("under its own")
                == raw.tobytes()
            )

    asyncio.run(publish())
