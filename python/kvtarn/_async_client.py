"""The client for asyncio. The event loop polls a descriptor, so no thread waits on behalf of a call."""

import asyncio
import os
from collections.abc import Iterable
from typing import Any, Self, TypeVar

from kvtarn._call import Call, Completions, Request
from kvtarn._client import Client
from kvtarn._layout import Layout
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
        return await self._run(self.blocking._get(key, timeout))

    async def lookup(self, keys: Iterable[Key], *, timeout: float | None = None) -> int:
        """See Client.lookup."""
        return (await self._run(self.blocking._lookup(keys, timeout))).count

    async def probe(
        self, keys: Iterable[Key], *, near: bool = False, timeout: float | None = None
    ) -> ReadResult:
        """See Client.probe."""
        return await self._run(self.blocking._probe(keys, timeout, near=near))

    def prefetch(self, keys: Iterable[Key], *, near: bool = False) -> None:
        """See Client.prefetch. It never waits, so it is no coroutine."""
        self.blocking.prefetch(keys, near=near)

    async def keep(self, keys: Iterable[Key], seconds: float, *, timeout: float | None = None) -> int:
        """See Client.keep."""
        return (await self._run(self.blocking._keep(keys, seconds, timeout))).count

    async def restore(
        self,
        keys: Iterable[Key],
        buffers: Iterable[Buffer],
        *,
        past_gaps: bool = False,
        wait: float = 0,
        shared: bool = True,
        timeout: float | None = None,
    ) -> ReadResult:
        """See Client.restore."""
        return await self._run(
            self.blocking._restore(
                keys, buffers, past_gaps=past_gaps, wait=wait, shared=shared, timeout=timeout
            )
        )

    async def publish(
        self,
        keys: Iterable[Key],
        buffers: Iterable[Buffer],
        prefix: Iterable[Key] = (),
        *,
        keep_for: float = 0,
        layout: Layout | None = None,
        timeout: float | None = None,
    ) -> list[PutResult]:
        """See Client.publish."""
        return await self._run(self.blocking._publish(keys, buffers, prefix, keep_for, layout, timeout))

    async def remove(self, key: Key, *, timeout: float | None = None) -> bool:
        """See Client.remove."""
        return await self._run(self.blocking._remove(key, timeout))

    async def clear(self, *, timeout: float | None = None) -> bool:
        """See Client.clear."""
        return await self._run(self.blocking._clear(timeout))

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

    async def _run(self, request: Request[T]) -> T:
        loop = asyncio.get_running_loop()
        if self._watcher is None or self._watcher.loop is not loop or self._watcher.pid != os.getpid():
            self._watcher = _Watcher(loop)
        return await self._watcher.run(request)


class _Watcher:
    """Wakes the tasks of one event loop as their calls end. The loop knows it only while a task waits."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self.loop = loop
        self.pid = os.getpid()
        self.ended = Completions()
        self._waiting: dict[Call[Any], asyncio.Future[None]] = {}

    async def run(self, request: Request[T]) -> T:
        call = self.ended._add(request)
        try:
            request.begin(call._native)
            if not self._waiting:
                self.loop.add_reader(self.ended.fileno(), self._wake)
            self._waiting[call] = self.loop.create_future()
            await self._waiting[call]
            return call.result()
        finally:
            call._native.cancel()  # First: see _call.py.
            self.ended._forget(call)
            self._waiting.pop(call, None)
            if not self._waiting:
                self.loop.remove_reader(self.ended.fileno())

    def _wake(self) -> None:
        self.ended._visit(self._resume)

    def _resume(self, call: Call[Any]) -> None:
        future = self._waiting.get(call)
        if future is not None and not future.done():
            future.set_result(None)
