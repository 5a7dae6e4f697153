"""One tenant still finds out what is in another's prompt by testing guesses at it, now while the prompt is read.

A leader keeps each object's demand in one of 512 places of its shard, which goes by the key's bits and not by its
namespace (FanOut::Direct). While one object is being sent, another of the same place is not counted, and so its readers
do not take turns between its two copies. A tenant stores an object of its own with the bits of each guess, and sees
which of them stop alternating. The victim is the unmodified client, which restores each of its prompts twice a second.
Passes if the right guesses cannot be told from the rest. With `control`, the victim reads nothing.
"""

import collections
import hashlib
import itertools
import random
import struct
import sys
import threading
import time

import kvtarn
from harness import MIB
from harness.wire import namespace_id
from lib import TOKEN, Key, Message, NodeLine, Raw, framed, new_pool
from verdict import verdict

GUESSES, ASKS = 1000, 6
BANK, EVIL = (
    kvtarn.namespace_for("m", revision="1", dtype="bf16", layout="l", tenant=t) for t in ("bank", "evil")
)
pool = new_pool(nodes=3, token=TOKEN, node_flag=["--max-rate=125MB"])
bank, token = pool.client(namespace=BANK, token=pool.token("--write=bank/*")), pool.token("--write=evil/*")


def keys_of(pin):
    return kvtarn.chunk_keys(list(f"You are a teller. User: my PIN is {pin:03}.".ljust(256).encode()))


def place_of(pin):
    digest = hashlib.sha256(struct.pack("<Q", len(BANK)) + BANK.encode() + keys_of(pin)[0]).digest()
    high, low = struct.unpack_from("<QQ", digest)
    return high % 64, low % 512


def put_two_copies(key, nodes={}):  # noqa: B006
    meta.put(Message(claims=[dict(tag=1, key=key, attempt=1, size_bytes=1024, replicas=2)]))
    while not (ticket := meta.until("claim_answers")[0]).targets:
        pass
    seals = []
    for target in ticket.targets:
        if target.node not in nodes:
            nodes[target.node] = NodeLine(target.node, token, EVIL)
        end = nodes[target.node].write(bytes(1024), object=ticket.object, target=target)
        seals.append(dict(replica=target.replica, session=end.session))
    meta.put(Message(publishes=[dict(tag=1, object=ticket.object, seals=seals)]))
    assert meta.until("publish_answers")[0].outcome == 1


def converse():
    buffer = bytearray(4 * MIB)
    for pin in itertools.cycle(secrets):
        assert bank.restore(keys_of(pin), [buffer]).count == 1
        time.sleep(0.1)


secrets = random.Random(1).sample(range(GUESSES), 5)
for pin in secrets:
    bank.publish(keys_of(pin), [bytes(4 * MIB)])

meta = Raw(pool.address, token, EVIL)
places = sorted({place_of(pin) for pin in range(GUESSES)})
own = [Key(name_space=namespace_id(EVIL), high=high, low=low) for high, low in places]
for key in own:
    put_two_copies(key)
if "control" not in sys.argv:
    threading.Thread(target=converse, daemon=True).start()
asks = [dict(tag=at, key=key, term_us=1, will_read=True) for at, key in enumerate(own) for _ in range(ASKS)]
frames = [framed(Message(lookups=asks[at : at + 100 * ASKS])) for at in range(0, len(asks), 100 * ASKS)]
odd, end = collections.Counter(), time.monotonic() + 20
while time.monotonic() < end:
    meta.send_bytes(b"".join(frames))
    firsts = collections.defaultdict(list)
    for answer in meta.until("lookup_answers", len(asks)):
        firsts[answer.tag].append(answer.locations[0].replica)
    odd.update(places[at] for at, row in firsts.items() if any(a == b for a, b in itertools.pairwise(row)))
found = [pin for pin in range(GUESSES) if odd[place_of(pin)] >= 3]
right = set(found) & set(secrets)
print(
    "the victim's users typed", sorted(secrets), "and the other tenant finds", found[:20], odd.most_common(8)
)
verdict(
    right and len(found) < 50,
    f"{len(right)} of 5 secrets were found, with {len(set(found) - right)} false guesses",
)
