"""A tenant that removes many keys at once makes the Removes of other tenants fail.

It takes all the places in which Removes wait for etcd, and all the bytes that a server may write there.
Passes if another tenant's 20 Removes are all confirmed within the default timeout.
"""

import sys
import threading
import time

from harness import wait_until
from lib import TOKEN, Message, Raw, key_of, new_pool, tenant
from verdict import verdict

SHARDS = 1 if "one" in sys.argv else 64
NAME = "chat/model"
pool = new_pool(nodes=2, token=TOKEN, meta_flag=[f"--shards={SHARDS}"])
victim = tenant(pool, "victim", timeout=5)
assert victim.remove("first", timeout=30)
line = Raw(pool.address, pool.token("--write=chat/*"), NAME)
keys = [key_of(str(i), NAME) for i in range(1000 * SHARDS)]
frames = []
for at in range(0, len(keys), 250):
    line.put(Message(removes=[{"tag": i, "key": keys[i]} for i in range(at, at + 250)]))
    cutoffs = line.until("cutoffs", 250)
    frames.append(Message(removes=[{"tag": c.tag, "key": keys[c.tag], "cutoff": c.birth} for c in cutoffs]))
confirmed = 0


def send() -> None:
    while True:
        for frame in frames:
            line.put(frame)
            time.sleep(0.005)


def receive() -> None:
    global confirmed
    while True:
        confirmed += len(line.get().dones)


for work in (send, receive):
    threading.Thread(target=work, daemon=True).start()
wait_until(lambda: confirmed > 200 * SHARDS, "the flood")
failed, waits = 0, []
for i in range(20):
    began = time.monotonic()
    failed += not victim.remove(f"k{i}")
    waits.append(time.monotonic() - began)
verdict(
    failed,
    f"{failed} of 20 Removes failed, and the longest took {max(waits):.1f} s; the flood had {confirmed}",
)
