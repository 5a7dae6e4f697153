"""A Line that speaks in real protobufs, for a test that must pass on what it is given, or be quick."""

import socket
import subprocess

from google.protobuf import descriptor_pb2, descriptor_pool, message_factory

from harness.program import TREE
from harness.wire import Line, _digest, frame, namespace_id

_PROTOC = ["protoc", "--include_imports", "--descriptor_set_out=/dev/stdout", "wire/message.proto"]
_types = descriptor_pool.DescriptorPool()
for _file in descriptor_pb2.FileDescriptorSet.FromString(
    subprocess.check_output(_PROTOC, cwd=TREE / "src")
).file:
    _types.Add(_file)

Message, NodeMessage, Key = (
    message_factory.GetMessageClass(_types.FindMessageTypeByName(f"kvtarn.wire.{name}"))
    for name in ("Message", "NodeMessage", "Key")
)


def key_of(key: str, namespace: str):
    high, low = _digest(key, namespace)
    return Key(name_space=namespace_id(namespace), high=high, low=low)


class TypedLine(Line):
    def __init__(self, address: str, kind, token: str, namespace: str) -> None:
        super().__init__(address, token=token, namespace=namespace)
        assert self.admitted
        self.kind, self.socket = kind, self._socket
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

    def put(self, **fields) -> None:
        self.send_bytes(frame(self.kind(**fields).SerializeToString()))

    def get(self):
        return self.kind.FromString(self.receive_frame())

    def gather(self, field: str, count: int) -> list:
        """At least so many items of one kind."""
        items = []
        while len(items) < count:
            items += getattr(self.get(), field)
        return items
