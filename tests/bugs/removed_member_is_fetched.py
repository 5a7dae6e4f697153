"""A key of a run is removed. A read-only token that is made afterwards still fetches its bytes, by looking up
another member and reading the whole replica.

Passes if the node no longer gives out those bytes, once every earlier lease has ended. With `control`, both
members are removed after the lookup. With `relay`, the read goes to a fan-out copy.
"""

import hashlib
import os
import struct
import sys
import time

import kvtarn
from harness.wire import BLOCK_BYTES, namespace_id
from lib import TOKEN, Message, NodeLine, Raw, new_pool
from verdict import verdict

SHARD_BITS, NAME, LONGEST_LEASE_S = 0xFFFF, "default", 11


def grouped(key: bytes) -> dict[str, int]:
    """As in src/base/key.cc."""
    high, low = struct.unpack_from("<QQ", hashlib.sha256(struct.pack("<Q", 7) + NAME.encode() + key).digest())
    (tag,) = struct.unpack_from("<Q", key, 16)
    space = namespace_id(NAME)
    return {"name_space": space, "high": high & ~SHARD_BITS | (tag ^ space) & SHARD_BITS, "low": low}


pool = new_pool(nodes=1, replicas=1, token=TOKEN)
client, secret = pool.client(), os.urandom(BLOCK_BYTES)
kept, removed = kvtarn.group_keys(map(str, range(18)))[16:]
client.publish([kept, removed], [bytes(BLOCK_BYTES), secret])
assert client.remove(removed)

relay = "relay" in sys.argv
if relay:
    pool.add_node("relay")
token = pool.token(f"--read={NAME}")
with Raw(pool.address, token, NAME) as meta:
    meta.put(Message(lookups=[{"key": grouped(kept)}]))
    [hit] = meta.until("lookup_answers")
    if relay:
        hit = meta.join_crowd(grouped(kept), "relay")
assert hit.object.member_count == 2
if "control" in sys.argv:
    assert client.remove(kept)
time.sleep(0 if relay else LONGEST_LEASE_S)
place = hit.locations[0]
assert place.relay == relay
read = {"key": hit.object.key, "replica": place.replica}
if relay:
    read |= {"relay": True, "local": True, "plan": hit.plan}
given = getattr(hit, "pass")
given.members, given.object_id = hit.live_members, hit.object.id
data = b""
with NodeLine(place.node, token, NAME) as node:
    for passes in [given], []:
        data += node.read(**read, passes=passes, length=2 * BLOCK_BYTES)[1]
        data += node.read(**read, passes=passes, offset=BLOCK_BYTES, length=BLOCK_BYTES)[1]
    if "control" not in sys.argv:
        assert node.read(**read, passes=[given], length=BLOCK_BYTES)[1] == bytes(BLOCK_BYTES)
        assert pool.client(token=token).get(kept) == bytes(BLOCK_BYTES)
    given.members = 0b11
    data += node.read(**read, passes=[given], length=2 * BLOCK_BYTES)[1]
verdict(
    secret in data, f"the node gave out {len(data)} bytes; the removed key's among them: {secret in data}"
)
