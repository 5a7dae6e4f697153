"""A key of a run whose writer gave it a wrong checksum is "corrupt" for every reader and "exists" for every
writer, until it is removed or evicted. A plain object with that fault goes once a reader has complained.

A faulty writer stores two grouped keys as one run, whose own checksum is right and whose members' are not.
Passes if another writer can store the first key after readers have failed on it. With `control`, the faulty
writer stores that key alone. With `part`, the readers ask only for that key. With `ssd`, the run lies on
a full SSD, and its node lacks the room to promote it.
"""

import hashlib
import struct
import sys
import time

import kvtarn
from harness import save
from harness.wire import BLOCK_BYTES, Line, Message, NodeLine, namespace_id, payload_sum
from lib import new_pool
from verdict import verdict

SHARD_BITS = 0xFFFF
NAMESPACE = namespace_id("default")


def digest(key: bytes) -> tuple[int, int]:
    """Of a grouped key, as in src/base/key.cc."""
    high, low = struct.unpack_from("<QQ", hashlib.sha256(struct.pack("<Q", 7) + b"default" + key).digest())
    (tag,) = struct.unpack_from("<Q", key, 16)
    return high & ~SHARD_BITS | (tag ^ NAMESPACE) & SHARD_BITS, low


is_run, on_ssd = "control" not in sys.argv, "ssd" in sys.argv
pool = new_pool(nodes=2, memory="4MiB", ssd="16MiB") if on_ssd else new_pool(nodes=2)
keys = kvtarn.group_keys(map(str, range(18)))[16 : 18 if is_run else 17]
data, (high, low) = bytes(BLOCK_BYTES * len(keys)), digest(keys[0])
claim = {
    "key": {"name_space": NAMESPACE, "high": high, "low": 1 if is_run else low},
    "attempt": 1,
    "size_bytes": len(data),
    "replicas": 1,
    "members": b"".join(struct.pack("<4Q", *digest(key), 0, 0) for key in keys) if is_run else b"",
}
with Line(pool["meta-a"].listen) as leader:
    leader.put(Message(claims=[claim]))
    (ticket,) = leader.until("claim_answers")
    (target,) = ticket.targets
    with NodeLine(target.node) as node:
        session = node.write(data, object=ticket.object, target=target).session
    ticket.object.checksum.high, ticket.object.checksum.low = payload_sum(data).values()
    seal = {"replica": target.replica, "session": session}
    leader.put(Message(publishes=[{"object": ticket.object, "seals": [seal]}]))
    (answer,) = leader.until("publish_answers")
    assert answer.outcome == answer.STORED

client, wanted = pool.client(), keys[:1] if "part" in sys.argv else keys
if on_ssd:
    assert client.keep(keys, 60) == len(keys)
    save(client, "filler", 128, BLOCK_BYTES)
for _ in range(5):
    result = client.restore(wanted, [bytearray(BLOCK_BYTES) for _ in wanted])
    assert result.count == 0
    time.sleep(1)
assert on_ssd == (pool.total("ssd_reads") > 0)
put = client.put(keys[0], bytes(BLOCK_BYTES)).value
verdict(put != "stored", f"the fifth restore says {result.stopped_by}, and a Put then says {put}")
