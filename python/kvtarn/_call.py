"""Calls in flight, for callers that cannot wait."""

import itertools
import math
import time
from collections.abc import Callable
from typing import Any, Generic, NamedTuple, TypeVar

from kvtarn import _native

T = TypeVar("T")


class Request(NamedTuple, Generic[T]):
    """What to ask of the pool, and how to wait for the answer."""

    begin: Callable[[_native.Call], None]
    finish: Callable[[_native.Call], T]


class Call(Generic[T]):
    """A call in flight. Leave its buffers alone until it is done. Dropping it cancels it."""

    def __init__(self, finish: Callable[[_native.Call], T], inbox: _native.Inbox | None = None, tag: int = 0):
        self._native = _native.Call(inbox, tag)
        self._finish = finish
        self._tag = tag

    def done(self) -> bool:
        """Whether result() would return without waiting. If so, the buffers are the caller's again."""
        return self._native.done()

    def result(self) -> T:
        """Waits for the call to end, which it does by its deadline."""
        try:
            return self._finish(self._native)
        finally:
            self._native.cancel()  # In case the wait was interrupted.

    def ready(self) -> int:
        """How many leading buffers of a restore are filled and verified so far. Never waits.

        The client does not touch those again, so they can be used while the rest arrive.
        """
        return self._native.wait_ready(0, 0.0)

    def wait_ready(self, count: int, timeout: float | None = None) -> int:
        """Returns ready() once it is at least `count`, the call has ended or `timeout` has passed."""
        until = time.monotonic() + (math.inf if timeout is None else timeout)
        while self.ready() < count and not self.done() and (left := until - time.monotonic()) > 0:
            self._native.wait_ready(count, min(left, 1.0))
        return self.ready()

    def cancel(self) -> None:
        """Ends the call now, as if its deadline had passed. On return the buffers are the caller's again."""
        self._native.cancel()


class Completions:
    """Collects calls as they end, for an event loop: fileno() is readable while drain() has any to return.

    Pass it as `completions` to a client's start_ methods. It keeps those calls alive. One thread may drain it
    while others start calls. A forked child must make its own.
    """

    def __init__(self) -> None:
        self._inbox = _native.Inbox()
        self._tags = itertools.count()
        self._calls: dict[int, Call[Any]] = {}

    def fileno(self) -> int:
        """A descriptor to poll. Do not read or close it."""
        return self._inbox.fileno()

    def drain(self) -> list[Call[Any]]:
        """The calls that have ended since the last drain. Never waits."""
        ended: list[Call[Any]] = []
        self._visit(ended.append)
        for call in ended:
            call.done()  # Lets go of its buffers.
            self._forget(call)
        return ended

    def _visit(self, visit: Callable[[Call[Any]], None]) -> None:
        """For each call that has ended. If this is interrupted, they are all announced again."""
        tags = self._inbox.peek()
        for tag in tags:
            if (call := self._calls.get(tag)) is not None:
                visit(call)
        self._inbox.drop_first(len(tags))

    def _add(self, request: Request[T]) -> Call[T]:
        tag = next(self._tags)
        call = self._calls[tag] = Call(request.finish, self._inbox, tag)
        return call

    def _forget(self, call: Call[Any]) -> None:
        self._calls.pop(call._tag, None)


# A signal's handler can raise as any Python function begins, or as any native one returns, and its traceback
# then keeps the call from being dropped. So a call begins inside a `try`, and the first thing on the way out
# is the native cancel.


def start(request: Request[T], completions: Completions | None) -> Call[T]:
    call = Call(request.finish) if completions is None else completions._add(request)
    try:
        request.begin(call._native)
    except BaseException:
        call._native.cancel()
        if completions is not None:
            completions._forget(call)
        raise
    return call


def run(request: Request[T]) -> T:
    call = _native.Call(None, 0)
    try:
        request.begin(call)
        return request.finish(call)
    finally:
        call.cancel()
