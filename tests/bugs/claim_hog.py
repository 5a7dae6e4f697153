"""A tenant within its quota holds all 32,768 claims of 2 of the 64 shards, and most prompts of another cannot
be stored.

It chooses its own keys' hashes. Passes if all of the victim's prompts are stored whole. With the argument
`unlimited` it has no quota, and with `large` one that has room for all those claims.
"""

import sys
import threading
import time

from harness.wire import namespace_id
from lib import TOKEN, Key, Message, Raw, framed, new_pool, quota, tenant
from verdict import verdict

EVIL = "evil/model"
pool = new_pool(nodes=6, memory="256MiB", token=TOKEN)
if "unlimited" not in sys.argv:
    pool.run("quota", "evil/*", "4GiB" if "large" in sys.argv else "8MiB")
token, victim = pool.token("--write=evil/*"), tenant(pool, "chat", timeout=5)


def whole_prompts(tag):
    results = [victim.publish([f"{tag}{p}-{i}" for i in range(64)], [b"x" * 1000] * 64) for p in range(20)]
    return sum(all(result.value == "stored" for result in prompt) for prompt in results)


def hog(shard):
    keys = [Key(name_space=namespace_id(EVIL), high=i * 64 + shard, low=i) for i in range(34_000)]
    claims = [dict(tag=1, key=key, attempt=1, size_bytes=1, replicas=1) for key in keys]
    frames = [framed(Message(claims=claims[at : at + 2000])) for at in range(0, len(claims), 2000)]
    line = Raw(pool.address, token, EVIL)
    ready.wait()
    while True:
        began = time.monotonic()
        for frame in frames:
            line.send_bytes(frame)
            line.receive_frame()
        time.sleep(max(0, began + 0.6 - time.monotonic()))


assert whole_prompts("a") == 20
ready = threading.Barrier(3)
for shard in range(2):
    threading.Thread(target=hog, args=(shard,)).start()
ready.wait()
time.sleep(3)
whole = whole_prompts("b")
print("the quota shows:", quota(pool))
verdict(whole < 20, f"{whole} of the victim's 20 prompts of 64 chunks were stored whole")
