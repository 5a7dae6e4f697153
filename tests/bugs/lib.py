"""The project's test harness, and a raw connection that speaks real protobufs."""

import collections
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

import numpy
from google.protobuf import descriptor_pb2, descriptor_pool, message_factory
from harness import Pool
from harness.wire import Line, _digest, frame, namespace_id

TOKEN = "the-pool-token-of-these-scripts"
_PROTOS = ["wire/message.proto", "node/shell/memory/memory_image.proto"]
_PROTOC = ["protoc", "--include_imports", "--descriptor_set_out=/dev/stdout", *_PROTOS]
_types = descriptor_pool.DescriptorPool()
for _file in descriptor_pb2.FileDescriptorSet.FromString(subprocess.check_output(_PROTOC, cwd="src")).file:
    _types.Add(_file)


def message_type(name):
    return message_factory.GetMessageClass(_types.FindMessageTypeByName(f"kvtarn.{name}"))


Message, NodeMessage, Key = (message_type(f"wire.{name}") for name in ("Message", "NodeMessage", "Key"))


def key_of(name, namespace):
    high, low = _digest(name, namespace)
    return Key(name_space=namespace_id(namespace), high=high, low=low)


def framed(*messages):
    return b"".join(frame(message.SerializeToString()) for message in messages)


class Raw(Line):
    def __init__(self, address, token, namespace, kind=Message):
        super().__init__(address, token=token, namespace=namespace)
        assert self.admitted
        self.kind, self.socket = kind, self._socket
        self.socket.setsockopt(6, 1, 1)  # TCP_NODELAY

    def put(self, *messages):
        self.socket.sendall(framed(*messages))

    def get(self):
        return self.kind.FromString(self.receive_frame())

    def until(self, field, count=1):
        got = []
        while len(got) < count:
            got += getattr(self.get(), field)
        return got

    def locations(self, keys):
        """Of each key's replicas, in no order."""
        self.put(Message(lookups=[dict(tag=1, key=key, term_us=1) for key in keys]))
        return [answer.locations for answer in self.until("lookup_answers", len(keys))]


def new_pool(**settings):
    pool = Pool(Path(tempfile.mkdtemp()), meta=1, **settings)
    pool.up()
    return pool


def tenant(pool, name, **options):
    """A client of NAME/model, whose token is good for NAME/* alone."""
    return pool.client(namespace=f"{name}/model", token=pool.token(f"--write={name}/*"), **options)


def quota(pool):
    return " ".join(pool.run("quota").stdout.strip().splitlines()[-1].split())


def time_restores(client, keys, size, count=20, limit_s=12):
    """The median wait in ms, and how the restores ended."""
    buffers, waits, ends = numpy.zeros((len(keys), size), numpy.uint8), [], collections.Counter()
    end = time.monotonic() + limit_s
    while len(waits) < count and (began := time.monotonic()) < end:
        result = client.restore(keys, buffers)
        waits.append(time.monotonic() - began)
        ends["whole" if result.count == len(keys) else f"{result.stopped_by}"] += 1
    return statistics.median(waits) * 1e3, dict(ends)


def judge_restores(normal, attacked):
    """For verdict(): the victim's restores must be whole, and within 10 times their normal wait."""
    assert set(normal[1]) == {"whole"}, normal
    shown = set(attacked[1]) != {"whole"} or attacked[0] > 10 * normal[0]
    return (
        shown,
        f"the victim's median restore went from {normal[0]:.0f} to {attacked[0]:.0f} ms, {attacked[1]}",
    )
