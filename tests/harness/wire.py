"""Talking to one chosen server, with none of a client's retries. protoc does the encoding."""

import base64
import contextlib
import functools
import hashlib
import hmac
import os
import re
import socket
import ssl
import struct
import subprocess
from pathlib import Path
from typing import Self

from harness.program import TREE


def protocol_versions(tree: Path = TREE) -> range:
    """Those that the code in `tree` speaks."""
    header = (tree / "src/wire/version.h").read_text()
    oldest, newest = (int(re.search(rf"k{end}ProtocolVersion = (\d+)", header)[1]) for end in ("Oldest", ""))
    return range(oldest, newest + 1)


# The first field of a Hello or a Welcome.
VERSION = bytes([0x08, protocol_versions()[-1]])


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
            fields[name.rstrip(":")] = (
                int(value) if value.isdigit() else value.removeprefix('"').removesuffix('"')
            )
    return fields


def _digest(key: str, namespace: str = "default") -> tuple[int, int]:
    text = struct.pack("<Q", len(namespace)) + namespace.encode() + key.encode()
    return struct.unpack_from("<QQ", hashlib.sha256(text).digest())


def namespace_id(namespace: str) -> int:
    return _digest("", namespace)[0]


def key_field(key: str, namespace: str = "default", *, labelled: str = "") -> str:
    """The `key` field of a request. With `labelled`, it lies about its namespace."""
    high, low = _digest(key, namespace)
    return f"key {{ name_space: {namespace_id(labelled or namespace)} high: {high} low: {low} }}"


def shard_of(key: str, shard_count: int) -> int:
    return _digest(key)[0] % shard_count


def connect(address: str) -> socket.socket:
    host, _, port = address.rpartition(":")
    return socket.create_connection((host, int(port)), timeout=60)


def frame(body: bytes) -> bytes:
    return struct.pack("<I", len(body)) + body


def varint(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def field(number: int, value: bytes) -> bytes:
    return varint(number << 3 | 2) + varint(len(value)) + value


def split_token(token: str) -> tuple[bytes, bytes]:
    """Its scope and its secret."""
    if not token.startswith("kvt1."):
        return b"", token.encode()
    _, scope, secret = (base64.urlsafe_b64decode(part + "==") for part in token.split("."))
    return scope, secret


class Line:
    """One connection. Messages are written in protobuf's text format; a node's `kind` is NodeMessage.

    It carries on whatever the server made of its token, as an attacker would; `admitted` tells.
    """

    def __init__(
        self,
        address: str,
        kind: str = "Message",
        token: str = "",
        namespace: str = "",
        tls: ssl.SSLContext | None = None,
    ) -> None:
        self._kind = kind
        self._socket = connect(address)
        if tls:  # Without a token only: Python cannot bind a proof to the session.
            self._socket = tls.wrap_socket(self._socket, server_hostname=address.rpartition(":")[0])
        scope, secret = split_token(token)
        nonce = os.urandom(32) if token else b""
        self._send_frame(VERSION + field(2, namespace.encode()) + field(3, scope) + field(4, nonce))
        verdict = self.receive_frame()
        self.admitted = not verdict.startswith(VERSION + b"\x12")  # No rejection follows the version.
        if token and self.admitted:
            proved = [b"caller", namespace.encode(), scope, nonce, verdict[-32:]]
            mac = hmac.digest(secret, b"".join(b"%d:%s" % (len(each), each) for each in proved), "sha256")
            self._send_frame(field(1, mac))
            self.admitted = self.receive_frame().startswith(b"\x0a")

    def send(self, message: str) -> None:
        self._send_frame(_protoc("encode", self._kind, message.encode()))

    def send_bytes(self, data: bytes) -> None:
        self._socket.sendall(data)

    def receive(self, timeout: float = 60) -> dict:
        """The next message, which is empty if none comes in time."""
        self._socket.settimeout(timeout)
        try:
            return _parse(iter(_protoc("decode", self._kind, self.receive_frame()).decode().splitlines()))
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
        self._socket.sendall(frame(body))

    def receive_frame(self) -> bytes:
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


def ask(address: str, message: str, timeout: float = 60, **who: str) -> dict:
    with Line(address, **who) as line:
        line.send(message)
        return line.receive(timeout)
