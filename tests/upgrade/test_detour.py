"""A caller reaches a metadata server through another, whichever releases the two have."""

import contextlib
import struct

import pytest
from harness import wait_until
from harness.wire import connect, field, frame, protocol_versions, varint
from releases import NEW, OLD
from test_rolling_upgrade import replace

PING = varint(140 << 3) + b"\x01"


@pytest.mark.parametrize("upgraded", ["relay", "server"])
def test_a_new_caller_is_passed_on_between_releases(make_pool, upgraded):
    pool = make_pool(up=False, nodes=2, memory="8MiB")
    OLD.run("up", "--detach", "--dir", pool.dir, "--nodes=2", "--memory=8MiB")
    names = dict(zip(("relay", "server"), pool.names("meta"), strict=False))
    replace(pool, names[upgraded], NEW)
    versions = protocol_versions()
    hello = bytes([0x08, versions[-1], 0x28, versions[0]]) + field(6, pool[names["server"]].listen.encode())

    def version_of_an_answered_ping() -> int | None:
        with connect(pool[names["relay"]].listen) as line, contextlib.suppress(ConnectionError):
            line.sendall(frame(hello))
            answers = line.makefile("rb")
            welcome = answers.read(*struct.unpack("<I", answers.read(4)))
            line.sendall(frame(PING))
            return welcome[1] if answers.read(4) else None

    assert wait_until(version_of_an_answered_ping, "an answer", 20) == protocol_versions(OLD.tree)[-1]
