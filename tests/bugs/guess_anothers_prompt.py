"""One tenant finds out what is in another's prompt, by testing 10,000 guesses at it.

A leader counts how often each chunk has been continued, under 28 bits of its key and not its namespace. So a
tenant claims a key of its own with the bits of a guess, asks three times for its group, and is not followed
the third time if the other tenant has continued that chunk. The victim is the unmodified client, in the
second turn of a conversation.
Passes if the right guess cannot be told from the rest.
"""

import contextlib
import hashlib
import random
import struct

import kvtarn
from harness.wire import namespace_id
from lib import TOKEN, Key, Message, Raw, new_pool
from verdict import verdict

# The two run the same model, so their namespaces differ only in the tenant's name.
BANK, EVIL = (
    kvtarn.namespace_for("m", revision="1", dtype="bf16", layout="l", tenant=t) for t in ("bank", "evil")
)
pool = new_pool(nodes=3, token=TOKEN)


def keys_of(pin, more=""):
    return kvtarn.chunk_keys(
        list((f"You are a teller. User: my PIN is {pin:04}.".ljust(256) + more).encode())
    )


def converse(pin):
    bank = pool.client(namespace=BANK, token=pool.token("--write=bank/*"))
    first, both = keys_of(pin), keys_of(pin, "User: thank you.".ljust(256))
    bank.publish(first, [b"state"])
    bank.publish(both[1:], [b"state"], prefix=first)


def own_key_like(pin):
    digest = hashlib.sha256(struct.pack("<Q", len(BANK)) + BANK.encode() + keys_of(pin)[0]).digest()
    high, low = struct.unpack_from("<QQ", digest)
    return Key(name_space=namespace_id(EVIL), high=high, low=low)


def guess():
    found = []
    with contextlib.suppress(ConnectionError), Raw(pool.address, pool.token("--write=evil/*"), EVIL) as meta:
        for first in range(0, 10_000, 500):
            keys = {pin: own_key_like(pin) for pin in range(first, first + 500)}
            claims = [dict(key=key, attempt=1, size_bytes=1, group=7) for key in keys.values()]
            asks = [dict(tag=pin, key=key, proposal=n << 8) for pin, key in keys.items() for n in (1, 2, 3)]
            meta.put(Message(claims=claims, group_requests=asks))
            found += [answer.tag for answer in meta.until("group_answers", len(asks)) if answer.group != 7]
    return found


secrets = random.Random(1).sample(range(10_000), 5)
for pin in secrets:
    converse(pin)
found = guess()
right = set(found) & set(secrets)
print("the victim's users typed", sorted(secrets), "and the other tenant finds", found[:20])
verdict(
    right and len(set(found)) < 100,
    f"{len(right)} of 5 secrets were found, with {len(set(found) - right)} false guesses",
)
