"""One tenant still finds out what is in another's prompt by testing guesses at it, while the prompt is read.

Each shard keeps the demand of its latest 896 objects, for all tenants together (FanOut::demands_, a Recent).
A tenant that reads 898 of its own in a cycle sees which one was forgotten, since its two copies do not take
turns. That place moves only when somebody else reads from the shard. So it learns the shards of the prompt's
chunks, which follow from the prompt. The victim is the unmodified client, which restores a prompt of 8 chunks
twice a second.
Passes if the right guess cannot be told from the rest. With `control`, the victim reads nothing.
"""

import collections
import hashlib
import random
import struct
import sys
import threading
import time

import kvtarn
from harness import KIB
from harness.wire import namespace_id
from lib import TOKEN, Key, Message, NodeLine, Raw, framed, new_pool
from verdict import verdict

GUESSES, SHARDS, CYCLE, CHUNKS, ROUNDS = 10_000, 64, 898, 8, 20
BANK, EVIL = (
    kvtarn.namespace_for("m", revision="1", dtype="bf16", layout="l", tenant=t) for t in ("bank", "evil")
)
pool = new_pool(nodes=3, memory="1GiB", token=TOKEN, node_flag=["--max-rate=125MB"])
bank, token = pool.client(namespace=BANK, token=pool.token("--write=bank/*")), pool.token("--write=evil/*")


def keys_of(pin):
    return kvtarn.chunk_keys(
        list(f"You are a teller. User: my PIN is {pin:04}.".ljust(256 * CHUNKS).encode())
    )


def shards_of(pin):
    prefix = struct.pack("<Q", len(BANK)) + BANK.encode()
    return {hashlib.sha256(prefix + key).digest()[0] % SHARDS for key in keys_of(pin)}


def put_two_copies(keys):
    meta.put(Message(claims=[dict(tag=1, key=key, attempt=1, size_bytes=1, replicas=2) for key in keys]))
    tickets, sessions = meta.until("claim_answers", len(keys)), {}
    assert all(ticket.targets for ticket in tickets)
    for address, node in nodes.items():
        writes = [dict(object=t.object, target=to) for t in tickets for to in t.targets if to.node == address]
        sessions[address] = max([end.session for end in node.write_each(writes, b"x")], default=0)
    publishes = [
        dict(
            tag=1,
            object=t.object,
            seals=[dict(replica=to.replica, session=sessions[to.node]) for to in t.targets],
        )
        for t in tickets
    ]
    meta.put(Message(publishes=publishes))
    assert {answer.outcome for answer in meta.until("publish_answers", len(keys))} == {1}


def converse():
    buffers = [bytearray(64 * KIB) for _ in range(CHUNKS)]
    while True:
        assert bank.restore(keys_of(secret), buffers).count == CHUNKS
        time.sleep(0.5)


secret = random.randrange(GUESSES)
bank.publish(keys_of(secret), [bytes(64 * KIB)] * CHUNKS)
meta, space = Raw(pool.address, token, EVIL), namespace_id(EVIL)
nodes = {node.listen: NodeLine(node.listen, token, EVIL) for node in pool.servers("node")}
frames = []
for shard in range(SHARDS):
    own = [Key(name_space=space, high=shard + SHARDS * i, low=i) for i in range(CYCLE)]
    put_two_copies(own)
    asks = [dict(tag=at, key=key, term_us=1, will_read=True) for at, key in enumerate(2 * own)]
    frames.append(framed(Message(lookups=asks)))
if "control" not in sys.argv:
    threading.Thread(target=converse, daemon=True).start()

phases, began = collections.defaultdict(list), time.monotonic()
for turn in range(ROUNDS):
    for shard, frame in enumerate(frames):
        meta.send_bytes(frame)
        firsts = {a.tag: a.locations[0].replica for a in meta.until("lookup_answers", 2 * CYCLE)}
        forgotten = [at for at in range(CYCLE) if firsts[at] == firsts[CYCLE + at]]
        if turn > 0 and len(forgotten) == 1:
            phases[shard].append((2 * CYCLE * turn + forgotten[0]) % (CYCLE - 2))
    time.sleep(0.5)
busy = {shard for shard, seen in phases.items() if len(set(seen)) > 1}
found = [pin for pin in range(GUESSES) if shards_of(pin) <= busy]
print(f"in {time.monotonic() - began:.0f} s, shards {sorted(busy)} were seen to be read")
verdict(
    secret in found and len(found) < 50, f"the user typed {secret}, and the other tenant finds {found[:20]}"
)
