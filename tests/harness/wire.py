"""Talking to one chosen server, with none of a client's retries. protoc does the encoding."""

import contextlib
import functools
import hashlib
import socket
import struct
import subprocess
from typing import Self

from harness.program import TREE

_HELLO = bytes([0x08, 1])  # Version 1.


@functools.cache
def _protoc(action: str, kind: str, data: bytes) -> bytes:
    command = ["protoc", f"--{action}=kvtarn.wire.{kind}", "wire/message.proto"]
    return subprocess.run(command, cwd=TREE / "src", input=data, capture_output=True, check=True).stdout


def _parse(lines) -> dict:
    """Text format, as a dict. Nested messages are in lists, and a field that is zero is absent."""
    fields = {}
    for line in lines:
        name, _, value = line.strip().partition(" ")
        if name == "}":
            break
        if value == "{":
            fields.setdefault(name, []).append(_parse(lines))
        else:
            fields[name.rstrip(":")] = int(value) if value.isdigit() else value.strip('"')
    return fields


def _digest(key: str, namespace: str = "default") -> tuple[int, int]:
    text = struct.pack("<Q", len(namespace)) + namespace.encode() + key.encode()
    return struct.unpack_from("<QQ", hashlib.sha256(text).digest())


def key_field(key: str) -> str:
    """The `key` field of a request, in the default namespace."""
    high, low = _digest(key)
    return f"key {{ name_space: {_digest('')[0]} high: {high} low: {low} }}"


def shard_of(key: str, shard_count: int) -> int:
    return _digest(key)[0] % shard_count


class Line:
    """One connection. Messages are written in protobuf's text format; a node's `kind` is NodeMessage."""

    def __init__(self, address: str, kind: str = "Message") -> None:
        self._kind = kind
        host, _, port = address.rpartition(":")
        self._socket = socket.create_connection((host, int(port)), timeout=60)
        self._send_frame(_HELLO)
        self._receive_frame()

    def send(self, message: str) -> None:
        self._send_frame(_protoc("encode", self._kind, message.encode()))

    def receive(self, timeout: float = 60) -> dict:
        """The next message, which is empty if none comes in time."""
        self._socket.settimeout(timeout)
        try:
            return _parse(iter(_protoc("decode", self._kind, self._receive_frame()).decode().splitlines()))
        except TimeoutError:
            return {}

    def stop_sending(self) -> None:
        self._socket.shutdown(socket.SHUT_WR)

    def receive_rest(self) -> bytes:
        """Raw bytes, until the connection ends in any way."""
        data = b""
        with contextlib.suppress(ConnectionError):
            while more := self._socket.recv(1 << 20):
                data += more
        return data

    def _send_frame(self, body: bytes) -> None:
        self._socket.sendall(struct.pack("<I", len(body)) + body)

    def _receive_frame(self) -> bytes:
        return self._receive_exactly(*struct.unpack("<I", self._receive_exactly(4)))

    def _receive_exactly(self, size: int) -> bytes:
        data = b""
        while len(data) < size:
            if not (more := self._socket.recv(size - len(data))):
                raise ConnectionError("the server hung up")
            data += more
        return data

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self._socket.close()


def ask(address: str, message: str, timeout: float = 60) -> dict:
    with Line(address) as line:
        line.send(message)
        return line.receive(timeout)
