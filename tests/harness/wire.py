"""The raw protocol: talking to one chosen server, with none of a client's retries."""

import base64
import collections
import contextlib
import ctypes
import functools
import hashlib
import hmac
import io
import itertools
import os
import re
import socket
import ssl
import struct
import subprocess
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Any, Self

from google.protobuf import descriptor_pb2, descriptor_pool, message_factory, text_format

from harness.program import TREE

PROTOCOL, CLIENT_PROTOCOL = map(
    int, re.findall(r"Version = (\d+)", (TREE / "src/wire/version.h").read_text())
)
# The first field of a Hello or a Welcome.
VERSION = bytes([0x08, PROTOCOL])


@functools.cache
def _schema() -> descriptor_pool.DescriptorPool:
    source, types = TREE / "src", descriptor_pool.DescriptorPool()
    files = [str(file.relative_to(source)) for file in source.rglob("*.proto")]
    command = ["protoc", "--include_imports", "--descriptor_set_out=/dev/stdout", *files]
    for file in descriptor_pb2.FileDescriptorSet.FromString(
        subprocess.check_output(command, cwd=source)
    ).file:
        types.Add(file)
    return types


def message_type(name: str) -> Any:
    """The class of any message in src/, such as "wire.Hello"."""
    return message_factory.GetMessageClass(_schema().FindMessageTypeByName(f"kvtarn.{name}"))


Hello, Welcome, Proof, Message, NodeMessage, Key = (
    message_type(f"wire.{name}") for name in ("Hello", "Welcome", "Proof", "Message", "NodeMessage", "Key")
)


def _parse(lines: Iterator[str]) -> dict:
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


def key_of(key: str, namespace: str) -> Any:
    high, low = _digest(key, namespace)
    return Key(name_space=namespace_id(namespace), high=high, low=low)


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


def framed(*messages: Any) -> bytes:
    return b"".join(frame(message.SerializeToString()) for message in messages)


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
    """One connection, whose frames are of one `kind`. A node's is NodeMessage.

    It carries on whatever the server made of its token, as an attacker would; `admitted` tells.
    """

    def __init__(
        self,
        address: str,
        kind: str = "Message",
        token: str = "",
        namespace: str = "",
        tls: ssl.SSLContext | None = None,
        **greeting: object,
    ) -> None:
        """`greeting` adds fields to its Hello, or replaces them."""
        self.kind = message_type(f"wire.{kind}")
        self.socket = connect(address)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if tls:  # Without a token only: Python cannot bind a proof to the session.
            self.socket = tls.wrap_socket(self.socket, server_hostname=address.rpartition(":")[0])
        self.rejection = self._log_in(address, token, {"name_space": namespace.encode()} | greeting)
        self.admitted = not self.rejection

    @classmethod
    def logged_in(cls, address: str, token: str, namespace: str, kind: Any = Message) -> Self:
        line = cls(address, kind.DESCRIPTOR.name, token, namespace)
        assert line.admitted, line.rejection
        return line

    @classmethod
    def over(cls, connection: socket.socket, kind: Any = Message) -> Self:
        """On a connection whose handshake is the caller's business."""
        line = cls.__new__(cls)
        line.kind, line.socket = kind, connection
        return line

    def _log_in(self, address: str, token: str, greeting: dict[str, object]) -> str:
        """Returns the server's rejection, if any."""
        scope, secret = split_token(token)
        version = CLIENT_PROTOCOL if greeting.get("name_space") else PROTOCOL
        fields: dict[str, object] = {"version": version, "scope": scope}
        if token:
            theirs, ours = (
                f"{end[0]}:{end[1]}" for end in (self.socket.getpeername(), self.socket.getsockname())
            )
            fields["nonce"] = os.urandom(32)
            fields["addressee"] = {"address": address, "server_end": theirs, "caller_end": ours}
        self.put(hello := Hello(**fields | greeting))
        welcome = Welcome.FromString(self.receive_frame())
        if welcome.rejection or not token:
            return welcome.rejection
        meant = hello.addressee
        proved = [b"caller0:", hello.name_space, scope, hello.nonce, welcome.nonce]
        proved += [each.encode() for each in (meant.address, meant.server_end, meant.caller_end)]
        self.put(
            Proof(
                mac=hmac.digest(secret, b"".join(b"%d:%s" % (len(each), each) for each in proved), "sha256")
            )
        )
        return Proof.FromString(self.receive_frame()).rejection

    # Messages as objects.

    def put(self, *messages: Any) -> None:
        self.socket.sendall(framed(*messages))

    def get(self) -> Any:
        return self.kind.FromString(self.receive_frame())

    def until(self, name: str, count: int = 1) -> list:
        """At least so many items of the field with this name."""
        items: list = []
        while len(items) < count:
            items += getattr(self.get(), name)
        return items

    def join_crowd(self, key: Any, node: str) -> Any:
        """Says that it will read the key until that makes a crowd. Returns the answer that names its node."""
        answer = self.try_crowd(key, node, tries=1000)
        assert answer is not None, f"no reader was sent through {node}"
        return answer

    def try_crowd(self, key: Any, node: str, tries: int) -> Any:
        """The same, or None. A tenant's copies get only a share of each node."""
        for _ in range(tries):
            self.put(Message(lookups=[{"key": key, "will_read": True, "local_node": node}] * 16))
            for answer in self.until("lookup_answers", 16):
                whole = answer.object.data_pieces <= 1  # Then a holder's readers need no relay.
                if any(place.local and (place.relay or whole) for place in answer.locations):
                    return answer
        return None

    def locations(self, keys: list) -> list:
        """Of each key's replicas, in no order."""
        self.put(Message(lookups=[{"tag": 1, "key": key, "term_us": 1} for key in keys]))
        return [answer.locations for answer in self.until("lookup_answers", len(keys))]

    # The same, in protobuf's text format.

    def send(self, message: str) -> None:
        self.put(text_format.Parse(message, self.kind()))

    def receive(self, timeout: float = 60) -> dict:
        """The next message, which is empty if none comes in time."""
        self.socket.settimeout(timeout)
        try:
            return _parse(iter(text_format.MessageToString(self.get()).splitlines()))
        except TimeoutError:
            return {}

    # Bytes.

    def send_bytes(self, data: bytes) -> None:
        self.socket.sendall(data)

    def stop_sending(self) -> None:
        self.socket.shutdown(socket.SHUT_WR)

    def receive_rest(self) -> bytes:
        """Raw bytes, until the connection ends in any way."""
        data = b""
        with contextlib.suppress(ConnectionError):
            while more := self.socket.recv(1 << 20):
                data += more
        return data

    def receive_frame(self) -> bytes:
        return self.receive_exactly(*struct.unpack("<I", self.receive_exactly(4)))

    def receive_exactly(self, size: int) -> bytes:
        data = b""
        while len(data) < size:
            if not (more := self.socket.recv(size - len(data))):
                raise ConnectionError("the server hung up")
            data += more
        return data

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.socket.close()


def ask(address: str, message: str, timeout: float = 60, **who: str) -> dict:
    with Line(address, **who) as line:
        line.send(message)
        return line.receive(timeout)


OK, NO_REPLICA, BUSY, DAMAGED, BEHIND = 1, 2, 3, 4, 6
BLOCK_BYTES = 256 << 10
MOST_OPEN_FLOWS = int(re.findall(r"kMostOpenFlows = (\d+)", (TREE / "src/peer/limits.h").read_text())[0])


class _Hash(ctypes.Structure):
    _fields_ = (("low", ctypes.c_uint64), ("high", ctypes.c_uint64))


def payload_sum(data: bytes) -> dict[str, int]:
    xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_128bits_withSeed
    xxh3.restype, xxh3.argtypes = _Hash, [ctypes.c_char_p, ctypes.c_size_t, ctypes.c_uint64]
    blocks = [data[at : at + BLOCK_BYTES] for at in range(0, len(data), BLOCK_BYTES)]
    sums = [xxh3(block, len(block), seed) for seed, block in enumerate(blocks)]
    return {half: sum(getattr(each, half) for each in sums) % 2**64 for half in ("high", "low")}


@dataclass
class Flow:
    """What a node has said of one flow so far."""

    data: bytes = b""
    lent: bool = False  # It has asked for a receipt.
    pulled: int = 0
    end: Any = None


class NodeLine(Line):
    """A connection to a node (src/wire/payload.proto). To break the rules, `tell` it anything."""

    def __init__(
        self, address: str, token: str = "", namespace: str = "", tls: ssl.SSLContext | None = None
    ) -> None:
        super().__init__(address, "NodeMessage", token, namespace, tls)
        assert self.admitted, self.rejection
        self.flows: dict[int, Flow] = collections.defaultdict(Flow)
        self._numbers = itertools.count(1)

    def tell(self, payload: bytes = b"", **entries: Any) -> None:
        """Sends one frame, with these fields of a NodeMessage."""
        self.send_bytes(framed(NodeMessage(**entries)) + payload)

    def numbered(self, **request: Any) -> dict[str, Any]:
        """A Read or a Write with these fields, a new flow and, unless one is given, a job of its own."""
        flow = next(self._numbers)
        return {
            "flow": flow,
            "job": {"id": flow, "kind": "PUT" if "target" in request else "RESTORE"},
        } | request

    def hear(self, *, receipts: bool = True) -> Any:
        """Returns the next frame, having noted it and its payload in `flows`, and answered any ping."""
        heard = self.get()
        for pull in heard.pulls:
            self.flows[pull.flow].pulled = pull.until
        for data in heard.data:
            flow = self.flows[data.flow]
            flow.data += self.receive_exactly(data.length)
            flow.lent |= data.wants_receipt
            if data.wants_receipt and receipts:
                self.tell(receipts=[{"flow": data.flow, "until": len(flow.data)}])
        for end in heard.ends:
            self.flows[end.flow].end = end
        if heard.ping:
            self.tell(pong=heard.ping)
        return heard

    def wait_for(self, flow: int, enough: Callable[[Flow], object] = lambda _: False) -> Flow:
        """Hears frames until the flow has ended, or `enough` holds for it."""
        while self.flows[flow].end is None and not enough(self.flows[flow]):
            self.hear()
        return self.flows[flow]

    def open_lent_read(self, **read: Any) -> int:
        """Repeats a read until its first bytes are lent, leaves those in the socket, and returns its flow.

        A node lends only large ranges, which it sends once it has found its link to be fast.
        """
        for _ in range(200):
            flow = self.open_read(job={"kind": "REPAIR"}, **read)  # So it is no cause for a promotion.
            if self._peek_data().wants_receipt:
                return flow
            self.wait_for(flow, lambda heard: len(heard.data) == read["length"])
            del self.flows[flow]
        raise AssertionError("the node lends nothing")

    def _peek_data(self) -> Any:
        """Waits for a frame with payload, and returns its first Data. That frame stays in the socket."""
        while True:
            size = 4 + int.from_bytes(self._peek(4), "little")
            if data := NodeMessage.FromString(self._peek(size)[4:]).data:
                return data[0]
            self.hear()

    def _peek(self, size: int) -> bytes:
        while len(seen := self.socket.recv(size, socket.MSG_PEEK)) < size:
            if not seen:
                raise ConnectionError("the server hung up")
        return seen

    def hear_rest(self, flow: int) -> bytes:
        """A flow's payload from the next frame on, until the connection ends in any way. It sends nothing."""
        rest, payload = io.BytesIO(self.receive_rest()), b""
        while (size := int.from_bytes(rest.read(4), "little")) and len(header := rest.read(size)) == size:
            for data in NodeMessage.FromString(header).data:
                payload += rest.read(data.length) * (data.flow == flow)
        return payload

    def open_read(self, *, pull: bool = True, **read: Any) -> int:
        """Sends a Read, and unless told otherwise pulls all of it. Returns its flow."""
        read = self.numbered(**read)
        self.tell(reads=[read], pulls=[{"flow": read["flow"], "until": read["length"]}] if pull else [])
        return int(read["flow"])

    def read(self, **read: Any) -> tuple[int, bytes]:
        """A whole read: its status, and the bytes that came."""
        flow = self.open_read(**read)
        self.wait_for(flow, lambda heard: len(heard.data) == read["length"])
        heard = self.flows.pop(flow)
        return OK if heard.end is None else heard.end.status, heard.data

    def offer(self, **write: Any) -> int:
        """Sends a Write, and returns its flow."""
        write = self.numbered(**write)
        self.tell(writes=[write])
        return int(write["flow"])

    def supply(self, flow: int, data: bytes, sent: int = 0) -> None:
        """Sends the bytes from `sent` on as they are pulled, unless the node ends the flow."""
        while sent < len(data) and self.flows[flow].end is None:
            if step := data[sent : self.flows[flow].pulled]:
                self.tell(step, data=[{"flow": flow, "length": len(step)}])
                sent += len(step)
            else:
                self.hear()

    def finish(self, flow: int, data: bytes) -> Any:
        """Sends the sum of `data`, and returns the node's End."""
        self.tell(sums=[{"flow": flow, "payload_sum": payload_sum(data)}])
        self.wait_for(flow)
        return self.flows.pop(flow).end

    def write(self, data: bytes, **write: Any) -> Any:
        """A whole write. Returns the node's End."""
        flow = self.offer(**write)
        self.supply(flow, data)
        return self.finish(flow, data)

    def write_each(self, writes: list[dict[str, Any]], data: bytes) -> list[Any]:
        """Many writes of the same few bytes, which share their frames. Returns their Ends, in no order."""
        ends: list[Any] = []
        total, at_once = payload_sum(data), 200
        while some := writes[len(ends) : len(ends) + at_once]:
            self.tell(writes=[self.numbered(**write) for write in some])
            wanted = len(ends) + len(some)
            while len(ends) < wanted:
                heard = self.hear()
                ends += heard.ends
                if flows := [pull.flow for pull in heard.pulls if pull.until == len(data)]:
                    self.tell(
                        data * len(flows),
                        data=[{"flow": flow, "length": len(data)} for flow in flows],
                        sums=[{"flow": flow, "payload_sum": total} for flow in flows],
                    )
            self.flows.clear()
        return ends
