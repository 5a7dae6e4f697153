"""A read-only token makes the owner's quota evict the owner's objects, for fan-out copies that are mostly
never made.

Passes if the owner loses nothing.
"""

import time

from harness import MIB, missing, save
from lib import TOKEN, Message, Raw, key_of, new_pool, quota, tenant
from verdict import verdict

pool = new_pool(nodes=12, memory="128MiB", token=TOKEN)
pool.run("quota", "chat/*", "320MiB")
objects = save(owner := tenant(pool, "chat"), "v", 60, 4 * MIB)
assert pool.status()["objects"] == 60
print("before:", quota(pool))
reader, received = (
    Raw(pool.address, pool.token("--read=chat/*"), "chat/model"),
    pool.total("payload_bytes_received"),
)
hot = [key_of(key, "chat/model") for key in list(objects)[-10:]]
lookups = [
    dict(tag=1, key=key, will_read=True, local_node=node) for key in hot for node in pool.names("node") * 4
]
for _ in range(10):
    reader.put(Message(lookups=lookups))
    reader.until("lookup_answers", len(lookups))
    time.sleep(0.05)
print(
    f"after: {quota(pool)}; copies really made: {(pool.total('payload_bytes_received') - received) >> 20} MiB"
)
lost = len(missing(owner, objects))
verdict(lost, f"the owner lost {lost} of 60 objects to a reader's lookups")
