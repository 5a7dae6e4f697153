"""Removes of other keys make the pool free saved objects whose nodes come back intact.

However many bars there are, each must cover its own key and no other. All the
Removes here are of keys that never existed, and are made while every node is present.
Passes if every object is back with its nodes. With `tenant`, the Removes are another tenant's, in its own namespaces.
With `control`, there are a few too few of them.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import KIB, missing, save
from harness.wire import namespace_id
from lib import TOKEN, Key, Message, Raw, new_pool, tenant
from verdict import verdict

CONTROL, SHARDS = "control" in sys.argv, 2
pool = new_pool(nodes=4, token=TOKEN, meta_flag=[f"--shards={SHARDS}"])
client = tenant(pool, "chat")
objects = save(client, "k", 600, 16 * KIB)


def remove_in(namespace):
    keys = [Key(name_space=namespace_id(namespace), high=shard) for shard in range(SHARDS)]
    with Raw(address, token, namespace) as line:
        line.put(Message(removes=[dict(tag=at, key=key) for at, key in enumerate(keys)]))
        cutoffs = line.until("cutoffs", SHARDS)
        line.put(Message(removes=[dict(tag=c.tag, key=keys[c.tag], cutoff=c.birth) for c in cutoffs]))
        line.get()


began = time.monotonic()
with ThreadPoolExecutor(16) as threads:
    if "tenant" in sys.argv:
        pool.run("quota", "evil/*", "1MiB")
        address, token = pool.address, pool.token("--write=evil/*")
        list(threads.map(remove_in, (f"evil/{i}" for i in range(8100 if CONTROL else 8300))))
    else:
        assert all(
            threads.map(client.remove, (f"none{i}" for i in range(SHARDS * (3800 if CONTROL else 4400))))
        )
print(f"the Removes took {time.monotonic() - began:.0f} s")
assert not missing(client, objects)
with pool.paused(*pool.names("node")[:2]):
    time.sleep(18)
pool.wait_healthy()
time.sleep(3)
lost = len(missing(client, objects))
verdict(
    lost, f"with every node back intact and a healthy status, {lost} of {len(objects)} saved objects are gone"
)
