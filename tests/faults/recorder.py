"""A client that writes down every call, before it begins and after it ends. history.py reads the result."""

import argparse
import collections
import itertools
import json
import os
import secrets
import threading
import time
from pathlib import Path

import kvtarn
import numpy
from traffic import LARGEST, LAYOUT, REPLICAS, payload, pool_key, size_of, writer_of

PATIENT_S = 5.0
_TICK_S = 0.02
_STALL_S = 0.05
_MARK = 0xA5
_SHARED_BYTES = 4 * LARGEST  # The least that takes every object, so slots are soon used again.


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--address", required=True, help="the metadata servers; a token is in KVTARN_TOKEN")
    parser.add_argument("--name", required=True, help="what the fault log calls this client: client-...")
    parser.add_argument("--out", required=True, type=Path, help="the folder for the history")
    parser.add_argument("--prompts", type=float, default=10, help="new prompts a second, in the whole pool")
    parser.add_argument("--movers", type=int, default=2, help="a client's threads; 0 for its default")


class Recorder:
    """Threads may share it. Each line goes straight to the file, so a kill loses none."""

    def __init__(
        self,
        address: str,
        name: str,
        folder: Path,
        movers: int = 2,
        *,
        shares: bool = False,
        near: bool = False,
    ) -> None:
        token = os.environ.get("KVTARN_TOKEN")
        options = {"layout": LAYOUT, "near_copies": near} | ({"threads": movers} if movers else {})
        options |= {"share_with": "ranks", "shared_bytes": _SHARED_BYTES} if shares else {}
        self._clients = {
            namespace: kvtarn.Client(address, namespace, replicas, token=token, **options)
            for namespace, replicas in REPLICAS.items()
        }
        self._shares, self._near = shares, near
        path = folder / f"{name}.{secrets.token_hex(4)}.history"
        self._file = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)
        self._ids = itertools.count()
        self._returned = collections.deque()
        self.stalled_s = 0.0
        threading.Thread(target=self._watch, daemon=True).start()

    def note(self, **fields: object) -> None:
        os.write(self._file, json.dumps(fields, separators=(",", ":")).encode() + b"\n")

    def publish(
        self, namespace: str, keys: list[str], timeout: float = PATIENT_S, keep_for: float = 0
    ) -> list[str]:
        client = self._clients[namespace]
        writes = [secrets.randbits(62) for _ in keys]
        buffers = [payload(namespace, key, write) for key, write in zip(keys, writes, strict=True)]
        call = self._begin("publish", namespace, keys, timeout, writes=writes)
        if len(keys) == 1 and not keep_for:
            results = [client.put(pool_key(keys[0]), buffers[0], timeout=timeout)]
        else:
            results = client.publish(
                _pool_keys(keys),
                [_in_pieces(buffer) for buffer in buffers],
                keep_for=keep_for,
                timeout=timeout,
            )
        self.note(id=call, end=time.time(), results=[result.value for result in results])
        for buffer in buffers:  # They are ours again, so this must harm nothing.
            buffer.fill(_MARK)
        return [result.value for result in results]

    def restore(
        self,
        namespace: str,
        keys: list[str],
        timeout: float = PATIENT_S,
        past_gaps: bool = False,
        wait: float = 0,
    ) -> int:
        buffers = [numpy.zeros(size_of(key), numpy.uint8) for key in keys]
        pieces = [_in_pieces(buffer) for buffer in buffers]
        call = self._begin("restore", namespace, keys, timeout, past_gaps=past_gaps)
        result = self._clients[namespace].restore(
            _pool_keys(keys), pieces, past_gaps=past_gaps, wait=wait, timeout=timeout
        )
        end = time.time()
        seen = [
            writer_of(namespace, key, buffer) if found or i < result.count else None
            for i, (key, buffer, found) in enumerate(zip(keys, buffers, result.found, strict=True))
        ]
        self.note(id=call, end=end, results=seen, stopped_by=result.stopped_by)
        if result.stopped_by not in (None, "miss"):
            for buffer in buffers:
                buffer.fill(_MARK)
            self._returned.append((end, call, buffers))
        return result.count

    def get(self, namespace: str, key: str, timeout: float = PATIENT_S) -> None:
        call = self._begin("get", namespace, [key], timeout)
        data = self._clients[namespace].get(pool_key(key), timeout=timeout)
        end = time.time()
        self.note(id=call, end=end, results=[None if data is None else writer_of(namespace, key, data)])

    def lookup(self, namespace: str, keys: list[str], timeout: float = PATIENT_S) -> int:
        call = self._begin("lookup", namespace, keys, timeout)
        return self._end(
            call, self._clients[namespace].start_lookup(_pool_keys(keys), timeout=timeout).result()
        )

    def probe(self, namespace: str, keys: list[str], timeout: float) -> None:
        call = self._begin("probe", namespace, keys, timeout)
        self._end(call, self._clients[namespace].probe(_pool_keys(keys), timeout=timeout))

    def keep(self, namespace: str, keys: list[str], seconds: float, timeout: float) -> None:
        call = self._begin("keep", namespace, keys, timeout)
        self._end(
            call, self._clients[namespace].start_keep(_pool_keys(keys), seconds, timeout=timeout).result()
        )

    def prefetch(self, namespace: str, keys: list[str]) -> None:
        """It tells nothing of its keys, and must return at once."""
        call = self._begin("prefetch", namespace, [], timeout=0)
        self._clients[namespace].prefetch(_pool_keys(keys))
        self.note(id=call, end=time.time(), results=[True])

    def remove(self, namespace: str, key: str, timeout: float = PATIENT_S) -> bool:
        call = self._begin("remove", namespace, [key], timeout)
        confirmed = self._clients[namespace].remove(pool_key(key), timeout=timeout)
        self.note(id=call, end=time.time(), results=[confirmed])
        return confirmed

    def clear(self, namespace: str, timeout: float = PATIENT_S) -> bool:
        call = self._begin("clear", namespace, [], timeout)
        confirmed = self._clients[namespace].clear(timeout=timeout)
        self.note(id=call, end=time.time(), results=[confirmed])
        return confirmed

    def _begin(self, kind: str, namespace: str, keys: list[str], timeout: float, **more: object) -> int:
        call = next(self._ids)
        self.note(
            id=call, kind=kind, namespace=namespace, keys=keys, timeout=timeout, begin=time.time(), **more
        )
        return call

    def _end(self, call: int, result: kvtarn.ReadResult) -> int:
        found = [True if found else None for found in result.found]
        self.note(id=call, end=time.time(), results=found, stopped_by=result.stopped_by)
        return result.count

    def _watch(self) -> None:
        """Notes when this process did not run, and whether a call wrote to its buffers after it ended."""
        last = time.time()
        for tick in itertools.count():
            time.sleep(_TICK_S)
            before, last = last, time.time()
            if last - before > _TICK_S + _STALL_S:
                self.stalled_s += last - before - _TICK_S
                self.note(stall=[before + _TICK_S, last])
            if tick % 50 == 0:
                totals = collections.Counter()
                for client in self._clients.values():
                    totals.update(client.counters())
                self.note(
                    alive=last,
                    shared_bytes=totals["bytes_from_shared_buffers"] * self._shares,
                    near_bytes=totals["bytes_from_near_copies"] if self._near else None,
                    packed_bytes=totals["bytes_packed"],
                )
            if self._returned and self._returned[0][0] < last - 2:
                _, call, buffers = self._returned.popleft()
                if any((buffer != _MARK).any() for buffer in buffers):
                    self.note(id=call, touched=True)


def _pool_keys(keys: list[str]) -> list[bytes]:
    return [pool_key(key) for key in keys]


def _in_pieces(buffer: numpy.ndarray) -> list[numpy.ndarray]:
    return numpy.array_split(buffer, 1 + secrets.randbelow(3))
