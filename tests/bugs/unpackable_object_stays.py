"""Packed bytes that match their checksum and do not unpack are "corrupt" for every reader and "exists" for
every writer, until they are removed or evicted.

A faulty writer stores such bytes. Passes if another writer can store the key after readers have failed on it.
"""

import hashlib
import struct
import time

from harness.wire import BLOCK_BYTES, Line, Message, NodeLine, key_of, payload_sum
from lib import new_pool
from verdict import verdict

RAW_BYTES = 2 * BLOCK_BYTES

pool = new_pool(nodes=2)
data = bytes(BLOCK_BYTES)


def store(name: str, unpacked_bytes: int) -> None:
    digest = hashlib.sha256(struct.pack("<Q", 7) + b"default" + name.encode()).digest()
    binding = struct.unpack_from("<QQ", digest, 16)
    claim = {"key": key_of(name, "default"), "attempt": 1, "size_bytes": len(data), "replicas": 1}
    with Line(pool["meta-a"].listen) as leader:
        leader.put(Message(claims=[claim | {"unpacked_bytes": unpacked_bytes}]))
        (ticket,) = leader.until("claim_answers")
        (target,) = ticket.targets
        with NodeLine(target.node) as node:
            session = node.write(data, object=ticket.object, target=target).session
        high, low = payload_sum(data).values()
        ticket.object.checksum.high = (high + binding[0]) % 2**64
        ticket.object.checksum.low = (low + binding[1] + unpacked_bytes) % 2**64
        seal = {"replica": target.replica, "session": session}
        leader.put(Message(publishes=[{"object": ticket.object, "seals": [seal]}]))
        (answer,) = leader.until("publish_answers")
        assert answer.outcome == answer.STORED


store("raw", 0)
store("key", RAW_BYTES)
client = pool.client()
assert client.get("raw") == data  # So this writer's checksums are right.
for _ in range(5):
    result = client.restore(["key"], [bytearray(RAW_BYTES)])
    assert result.count == 0
    time.sleep(1)
put = client.put("key", bytes(RAW_BYTES)).value
verdict(put != "stored", f"the fifth restore says {result.stopped_by}, and a Put then says {put}")
