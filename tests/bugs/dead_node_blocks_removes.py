"""With one node dead and the pool repaired, Removes stop being confirmed, for an hour.

The room for bars must not depend on which nodes have missed them.
With `tenant`, the Removes are another tenant's, which holds nothing.
Passes if Removes are still confirmed. With `control`, no node dies.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import KIB, save
from harness.wire import namespace_id
from lib import TOKEN, Key, Message, Raw, new_pool, tenant
from verdict import verdict

SHARDS = 64 if "tenant" in sys.argv else 1
pool = new_pool(nodes=5, token=TOKEN, meta_flag=[f"--shards={SHARDS}"])
client = tenant(pool, "chat", timeout=2)
objects = list(save(client, "k", 20, 16 * KIB))
dead = pool.names("node")[0]
if "control" not in sys.argv:
    pool.kill(dead)
    time.sleep(16)
began = time.monotonic()
if "tenant" in sys.argv:
    pool.run("quota", "evil/*", "1MiB")
    token, space = pool.token("--write=evil/*"), namespace_id("evil/m")
    for shard in range(SHARDS):
        with Raw(pool.address, token, "evil/m") as line:
            line.put(Message(removes=[dict(tag=1, key=Key(name_space=space, high=shard))]))
            cutoff = line.until("cutoffs")[0].birth
            for at in range(0, 17_000, 1000):
                keys = [Key(name_space=space, high=shard, low=at + i) for i in range(1000)]
                removes = [dict(tag=2, key=key, cutoff=cutoff) for key in keys]
                line.put(Message(removes=[*removes, dict(tag=3, key=keys[0])]))
                while not ((answer := line.get()).cutoffs or any(d.tag == 3 for d in answer.deferrals)):
                    pass
else:
    with ThreadPoolExecutor(32) as threads:
        list(threads.map(client.remove, (f"none{i}" for i in range(16_400))))
print(f"the Removes took {time.monotonic() - began:.0f} s")
time.sleep(5)
with ThreadPoolExecutor(10) as threads:
    failed = 10 - sum(map(bool, threads.map(client.remove, objects[:10])))
    print(pool.status()["problems"])
    if "control" not in sys.argv:
        pool.run("retire", "--dead", dead)
        print("confirmed after `retire --dead`:", sum(map(bool, threads.map(client.remove, objects[10:]))))
verdict(failed, f"{failed} of 10 Removes were not confirmed")
