"""The side that faces the network. aiohttp parses; this decides who gets connections, memory and time."""

import argparse
import asyncio
import json
import logging
import time
from concurrent.futures import ThreadPoolExecutor
from http import HTTPStatus
from typing import Any

from aiohttp import web
from aiohttp.http import HttpProcessingError

from kvtarn.serve._clients import MOST_UNTRIED_CLIENTS, Asker
from kvtarn.serve._questions import Refusal, parse
from kvtarn.serve._room import Room

# The most keys of one call fit, in hex and at their longest.
_MOST_BODY_BYTES = 20 << 20
_MOST_BYTES_OF_ALL_BODIES = 2 * _MOST_BODY_BYTES
_OWN_BODY_BYTES = 64 << 10  # So much of each body needs none of that room.
_LARGE_BODY_S = 10  # The rest must arrive so soon.
_MOST_HEADERS = 64
_MOST_BYTES_OF_A_HEADER = 8 << 10
_MOST_CONNECTIONS = 256
_IDLE_S = 60

_log = logging.getLogger(__name__)
# Anybody can send what is not HTTP, and gets a 400 for it.
_log.addFilter(lambda line: not (line.exc_info and isinstance(line.exc_info[1], HttpProcessingError)))


class _Connections(web.Server):
    """Keeps the latest connections that have shown a good token, and as many of those that have not.

    A newcomer displaces the oldest of its own kind. So nobody holds a place by being slow, and a caller
    without a token cannot displace a router.
    """

    def __init__(self, *arguments: Any, **options: Any) -> None:
        super().__init__(*arguments, **options)
        self._strangers: dict[web.RequestHandler, asyncio.Transport] = {}
        self._known: dict[web.RequestHandler, asyncio.Transport] = {}

    def connection_made(self, handler: web.RequestHandler, transport: asyncio.Transport) -> None:
        super().connection_made(handler, transport)
        self._add(self._strangers, handler, transport)

    def connection_lost(self, handler: web.RequestHandler, exc: BaseException | None = None) -> None:
        super().connection_lost(handler, exc)
        self._remove(handler)

    def note_good_token(self, handler: web.RequestHandler) -> None:
        if transport := self._remove(handler):
            self._add(self._known, handler, transport)

    def _remove(self, handler: web.RequestHandler) -> asyncio.Transport | None:
        return self._strangers.pop(handler, None) or self._known.pop(handler, None)

    @staticmethod
    def _add(kind: dict[Any, asyncio.Transport], handler: Any, transport: asyncio.Transport) -> None:
        kind[handler] = transport
        if len(kind) > _MOST_CONNECTIONS:
            kind.pop(next(iter(kind))).abort()


class Server:
    def __init__(self, flags: argparse.Namespace) -> None:
        self._flags, self._asker = flags, Asker(flags)
        self.room = Room(_MOST_BYTES_OF_ALL_BODIES, flags.timeout / 2)
        # Apart, so that bad tokens hold up no known one. Each check makes a client.
        self._checks = ThreadPoolExecutor(MOST_UNTRIED_CLIENTS)
        self._answers = ThreadPoolExecutor(_MOST_CONNECTIONS)

    async def listen(self) -> asyncio.Server:
        self._connections = _Connections(
            self._handle,
            keepalive_timeout=_IDLE_S,
            max_headers=_MOST_HEADERS,
            max_field_size=_MOST_BYTES_OF_A_HEADER,
            read_bufsize=_OWN_BODY_BYTES,
            auto_decompress=False,
            logger=_log,
            access_log=None,
        )
        host, _, port = self._flags.listen.rpartition(":")
        return await asyncio.get_running_loop().create_server(
            self._connections, host.strip("[]"), int(port), backlog=_MOST_CONNECTIONS
        )

    async def _handle(self, request: web.BaseRequest) -> web.Response:
        is_known = False
        try:
            token, deadline = _token_of(request), time.monotonic() + self._flags.timeout
            status, answer = HTTPStatus.OK, await self._check_token(token, deadline)
            if is_known := answer is None:
                self._connections.note_good_token(request.protocol)
                answer = await self._answer(request, token, deadline)
        except Refusal as refusal:
            status, answer = refusal.status, {"error": str(refusal)}
        except (TypeError, ValueError, IndexError) as error:  # The client's word for a bad key or namespace.
            status, answer = HTTPStatus.BAD_REQUEST, {"error": str(error)}
        body = json.dumps(answer).encode() + b"\n"
        response = web.Response(status=status, body=body, content_type="application/json")
        if status == HTTPStatus.UNAUTHORIZED:
            response.headers["WWW-Authenticate"] = "Bearer"
        if status != HTTPStatus.OK or not is_known:
            response.force_close()  # Its body may be unread.
        return response

    async def _check_token(self, token: str | None, deadline: float) -> dict[str, Any] | None:
        if self._asker.knows(token):
            return None
        check = self._checks.submit(self._asker.check_token, token, deadline)
        try:
            return await asyncio.wait_for(asyncio.wrap_future(check), deadline - time.monotonic())
        except TimeoutError:
            return {"count": 0, "in_memory": 0, "stopped_by": "timeout"}

    async def _answer(self, request: web.BaseRequest, token: str | None, deadline: float) -> dict[str, Any]:
        """The time that the caller takes to send the body puts off the deadline."""
        body, length = bytearray(), request.content_length or 0

        async def read(size: int, arrival: asyncio.Timeout) -> None:
            nonlocal deadline
            began = time.monotonic()
            try:
                async with arrival:
                    while len(body) < size and (piece := await request.content.read(_OWN_BODY_BYTES)):
                        body.extend(piece)
            except (TimeoutError, ConnectionError):
                body.clear()  # Its room is given back now, and tracebacks may keep it longer.
                raise Refusal(HTTPStatus.REQUEST_TIMEOUT, "the body took too long to arrive") from None
            deadline += time.monotonic() - began

        def answer() -> dict[str, Any]:
            return self._asker.answer(request.path, token, parse(body), deadline)

        if request.headers.get("Expect", "").lower() == "100-continue" and request.transport:
            request.transport.write(b"HTTP/1.1 100 Continue\r\n\r\n")
        await read(_OWN_BODY_BYTES + 1, asyncio.timeout(_IDLE_S))  # So a mere promise holds no room.
        if length <= _OWN_BODY_BYTES:
            return await asyncio.wrap_future(self._answers.submit(answer))
        async with self.room.holding(length, deadline) as place:
            place.arrival = asyncio.timeout(_LARGE_BODY_S)
            await read(length, place.arrival)
            place.arrival = None
            try:
                return await asyncio.wrap_future(self._answers.submit(answer))
            finally:
                body.clear()


def _token_of(request: web.BaseRequest) -> str | None:
    """Refuses what the headers alone show to be wrong."""
    if request.method != "POST":
        raise Refusal(HTTPStatus.NOT_IMPLEMENTED, "post to /probe or /prefetch")
    if request.content_length is None:
        raise Refusal(HTTPStatus.LENGTH_REQUIRED, "give a Content-Length")
    if request.content_length > _MOST_BODY_BYTES:
        raise Refusal(HTTPStatus.REQUEST_ENTITY_TOO_LARGE, f"a body has at most {_MOST_BODY_BYTES} bytes")
    if request.path not in ("/probe", "/prefetch"):
        raise Refusal(HTTPStatus.NOT_FOUND, "post to /probe or /prefetch")
    scheme, _, given = request.headers.get("Authorization", "Bearer").partition(" ")
    if scheme.lower() != "bearer":
        raise Refusal(HTTPStatus.UNAUTHORIZED, "give the token as Authorization: Bearer TOKEN")
    return given.strip() or None
