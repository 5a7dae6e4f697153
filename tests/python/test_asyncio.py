import asyncio
import os

import kvtarn
import pytest
from harness import PATIENCE_S, all_paused
from kvtarn import PutResult


def test_every_call(shared_pool, namespace):
    async def main():
        async with kvtarn.AsyncClient(shared_pool.address, namespace, timeout=PATIENCE_S) as client:
            assert await client.put("a", b"A") is PutResult.STORED
            assert await client.publish(["a", "b"], [b"?", b"B"]) == [PutResult.EXISTS, PutResult.STORED]
            assert await client.lookup(["a", "b", "c"]) == 2
            buffers = [bytearray(1) for _ in range(3)]
            restored = await client.restore(["a", "b", "c"], buffers)
            assert (restored.count, restored.stopped_by, buffers[:2]) == (2, "miss", [b"A", b"B"])
            assert await client.remove("a") and await client.get("a") is None
            assert await client.get("b") == b"B"
            assert await client.clear() and await client.get("b") is None
            with pytest.raises(ValueError):
                await client.put("", b"x")

    asyncio.run(main())


def test_many_calls_at_once_on_one_loop_after_another(shared_pool, namespace):
    client = kvtarn.AsyncClient(shared_pool.address, namespace, timeout=PATIENCE_S)
    objects = {f"{n}": os.urandom(1000 + n) for n in range(200)}

    async def all_of(calls):
        return await asyncio.gather(*calls)

    assert set(asyncio.run(all_of(client.put(key, data) for key, data in objects.items()))) == {
        PutResult.STORED
    }
    assert asyncio.run(all_of(client.get(key) for key in objects)) == list(objects.values())


def test_the_loop_runs_during_a_call_and_cancelling_returns_the_buffer(pool):
    async def main():
        client, buffer = kvtarn.AsyncClient(pool.address, timeout=3600), bytearray(1)
        with all_paused(pool):
            restore = asyncio.create_task(client.restore(["key"], [buffer]))
            await asyncio.sleep(0)
            with pytest.raises(BufferError):
                buffer.append(0)
            restore.cancel()
            with pytest.raises(asyncio.CancelledError):
                await restore
            buffer.append(0)
        assert await client.get("key") is None

    asyncio.run(main())
