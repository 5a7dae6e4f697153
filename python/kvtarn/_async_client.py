"""The client for asyncio. The event loop polls a descriptor, so no thread waits on behalf of a call."""

import asyncio
from collections.abc import Iterable
from typing import Any, Self, TypeVar

from kvtarn._call import Call, Completions
from kvtarn._client import Client
from kvtarn._types import Buffer, Key, PutResult, ReadResult

T = TypeVar("T")


class AsyncClient:
    """Client's calls as coroutines, for one event loop at a time. It takes the same arguments as Client.

    Cancelling a task cancels its call, and the buffers are the caller's again when CancelledError arrives.
    """

    def __init__(self, address: str, *arguments: Any, **options: Any) -> None:
        self.blocking = Client(address, *arguments, **options)
        """The same connections, for code outside the event loop."""
        self._watcher: _Watcher | None = None

    async def put(self, key: Key, data: Buffer, *, timeout: float | None = None) -> PutResult:
        """See Client.put."""
        return (await self.publish([key], [data], timeout=timeout))[0]

    async def get(self, key: Key, *, timeout: float | None = None) -> bytes | None:
        """See Client.get."""
        watcher = self._watch()
        return await watcher.result(self.blocking.start_get(key, timeout=timeout, completions=watcher.ended))

    async def lookup(self, keys: Iterable[Key], *, timeout: float | None = None) -> int:
        """See Client.lookup."""
        watcher = self._watch()
        call = self.blocking.start_lookup(keys, timeout=timeout, completions=watcher.ended)
        return (await watcher.result(call)).count

    async def restore(
        self,
        keys: Iterable[Key],
        buffers: Iterable[Buffer],
        *,
        past_gaps: bool = False,
        timeout: float | None = None,
    ) -> ReadResult:
        """See Client.restore."""
        watcher = self._watch()
        return await watcher.result(
            self.blocking.start_restore(
                keys, buffers, past_gaps=past_gaps, timeout=timeout, completions=watcher.ended
            )
        )

    async def publish(
        self,
        keys: Iterable[Key],
        buffers: Iterable[Buffer],
        prefix: Iterable[Key] = (),
        *,
        timeout: float | None = None,
    ) -> list[PutResult]:
        """See Client.publish."""
        watcher = self._watch()
        return await watcher.result(
            self.blocking.start_publish(keys, buffers, prefix, timeout=timeout, completions=watcher.ended)
        )

    async def remove(self, key: Key, *, timeout: float | None = None) -> bool:
        """See Client.remove."""
        watcher = self._watch()
        return await watcher.result(
            self.blocking.start_remove(key, timeout=timeout, completions=watcher.ended)
        )

    async def clear(self, *, timeout: float | None = None) -> bool:
        """See Client.clear."""
        watcher = self._watch()
        return await watcher.result(self.blocking.start_clear(timeout=timeout, completions=watcher.ended))

    def counters(self) -> dict[str, int]:
        """See Client.counters."""
        return self.blocking.counters()

    def close(self) -> None:
        """See Client.close."""
        self.blocking.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception: object) -> None:
        self.close()

    def _watch(self) -> "_Watcher":
        loop = asyncio.get_running_loop()
        if self._watcher is None or self._watcher.loop is not loop:
            self._watcher = _Watcher(loop)
        return self._watcher


class _Watcher:
    """Wakes the tasks of one event loop as their calls end. The loop knows it only while a task waits."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self.loop = loop
        self.ended = Completions()
        self._waiting: dict[Call[Any], asyncio.Future[None]] = {}

    async def result(self, call: Call[T]) -> T:
        if not self._waiting:
            self.loop.add_reader(self.ended.fileno(), self._wake)
        self._waiting[call] = self.loop.create_future()
        try:
            await self._waiting[call]
            return call.result()
        finally:
            call.cancel()
            del self._waiting[call]
            if not self._waiting:
                self.loop.remove_reader(self.ended.fileno())

    def _wake(self) -> None:
        for call in self.ended.drain():
            future = self._waiting.get(call)
            if future is not None and not future.done():
                future.set_result(None)
