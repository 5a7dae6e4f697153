"""What one inference server does with its turns: through kvtarn, or through plain sockets."""

import asyncio
import collections
import contextlib
import random
import socket
import struct
import time
import zlib
from dataclasses import dataclass

import kvtarn
from fabric import server_address
from talks import PIECES, Turn

TIMEOUT_S = 5.0
_NOISE = random.Random(0).randbytes(16 << 20)


@dataclass
class Outcome:
    turn: Turn
    hits: int = 0
    stopped_by: str | None = None
    wait_s: float = 0
    wrong: int = 0
    stored: int = 0
    unstored: int = 0


class PoolEngine:
    def __init__(self, address: str, chunk_bytes: int) -> None:
        self._client = kvtarn.AsyncClient(address, timeout=TIMEOUT_S, threads=1)
        self._chunk_bytes = chunk_bytes

    def _bytes_of(self, key: str) -> bytes:
        start = zlib.crc32(key.encode()) % (len(_NOISE) - self._chunk_bytes)
        return _NOISE[start : start + self._chunk_bytes]

    async def restore(self, outcome: Outcome) -> None:
        keys = outcome.turn.keys
        buffers = [bytearray(self._chunk_bytes) for _ in keys]
        result = await self._client.restore(keys, buffers)
        outcome.hits, outcome.stopped_by = result.count, result.stopped_by and f"{result.stopped_by}"
        outcome.wrong = sum(buffers[i] != self._bytes_of(keys[i]) for i in range(result.count))

    async def publish(self, outcome: Outcome) -> None:
        prefix, keys = outcome.turn.keys[: outcome.hits], outcome.turn.keys[outcome.hits :]
        puts = (
            await self._client.publish(keys, list(map(self._bytes_of, keys)), prefix=prefix) if keys else []
        )
        outcome.stored = sum(put.value == "stored" for put in puts)
        outcome.unstored = sum(put.value in ("refused", "unknown") for put in puts)


class SocketEngine:
    """Moves the same pieces between as many servers. It needs no lookup, never misses and refuses nothing."""

    _PORT = 7300
    _REQUEST = struct.Struct("<QQ")  # The bytes that follow, and those of the answer.
    _GROUP = 8

    def __init__(self, server: int, servers: int, chunk_bytes: int) -> None:
        self._servers, self._piece_bytes = servers, chunk_bytes // PIECES
        self._idle: dict[int, list[socket.socket]] = collections.defaultdict(list)
        self._scrap = memoryview(bytearray(1 << 20))
        self._loop = asyncio.get_running_loop()
        listener = socket.create_server((server_address(server), self._PORT), backlog=4096)
        listener.setblocking(False)
        self._tasks = [asyncio.create_task(self._accept(listener))]

    async def _accept(self, listener: socket.socket) -> None:
        while True:
            self._tasks.append(asyncio.create_task(self._serve((await self._loop.sock_accept(listener))[0])))

    async def _serve(self, connection: socket.socket) -> None:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with connection, contextlib.suppress(ConnectionError, struct.error):
            while True:
                given, wanted = self._REQUEST.unpack(
                    await self._loop.sock_recv(connection, self._REQUEST.size)
                )
                await self._take(connection, given)
                await self._loop.sock_sendall(connection, memoryview(_NOISE)[:wanted])

    async def _take(self, connection: socket.socket, count: int) -> None:
        while count > 0:
            if not (taken := await self._loop.sock_recv_into(connection, self._scrap[:count])):
                raise ConnectionError
            count -= taken

    async def _exchange(self, holder: int, chunks: list[int], write: bool, pieces: list[int]) -> None:
        """Counts in `pieces` each that has been read or written."""
        connection = self._idle[holder].pop() if self._idle[holder] else None
        with contextlib.ExitStack() as on_timeout:
            if connection is None:
                connection = on_timeout.enter_context(socket.socket())
                connection.setblocking(False)
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                await self._loop.sock_connect(connection, (server_address(holder), self._PORT))
            on_timeout.callback(connection.close)
            size = len(chunks) * self._piece_bytes
            request = (
                self._REQUEST.pack(size, len(chunks)) + _NOISE[:size]
                if write
                else self._REQUEST.pack(0, size)
            )
            await self._loop.sock_sendall(connection, request)
            for chunk in chunks:
                await self._take(connection, 1 if write else self._piece_bytes)
                pieces[chunk] += 1
            on_timeout.pop_all()
        self._idle[holder].append(connection)

    async def _move(self, keys: list[str], write: bool) -> int:
        """Returns how many leading chunks were whole in time. The chunks of one text share a few holders."""
        by_holder, pieces = collections.defaultdict(list), [0] * len(keys)
        for chunk, key in enumerate(keys):
            group = random.Random(key.partition("/")[0]).sample(range(self._servers), self._GROUP)
            for holder in random.Random(key).sample(group, PIECES + 1)[: PIECES + write]:
                by_holder[holder].append(chunk)
        exchanges = [self._exchange(holder, chunks, write, pieces) for holder, chunks in by_holder.items()]
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(asyncio.gather(*exchanges), TIMEOUT_S)
        return next((chunk for chunk, count in enumerate(pieces) if count < PIECES + write), len(keys))

    async def restore(self, outcome: Outcome) -> None:
        outcome.hits = await self._move(outcome.turn.keys[: outcome.turn.known], write=False)
        outcome.stopped_by = "timeout" if outcome.hits < outcome.turn.known else "miss"

    async def publish(self, outcome: Outcome) -> None:
        keys = outcome.turn.keys[outcome.turn.known :]
        outcome.stored = await self._move(keys, write=True)
        outcome.unstored = len(keys) - outcome.stored


Engine = PoolEngine | SocketEngine


async def store(engine: Engine, turn: Turn) -> None:
    """Before the run, while no uplink is capped."""
    for _ in range(5):
        await engine.publish(outcome := Outcome(turn, hits=turn.known))
        if outcome.unstored == 0:
            return
    raise RuntimeError(f"could not store {turn.keys[-1]}")


async def serve(engine: Engine, turn: Turn, began_at: float) -> Outcome:
    await asyncio.sleep(began_at + turn.at - time.monotonic())
    await engine.restore(outcome := Outcome(turn))
    outcome.wait_s = time.monotonic() - began_at - turn.at
    await engine.publish(outcome)
    return outcome
