"""A token that can make up tenants, here one for `team-*`, holds all 65,536 claims of a shard, and most
prompts of another cannot be stored.

One of its tenants takes the 32,768 that go to whoever asks first, and 32 more take the 1,024 each that are
kept for tenants with few. They must all be renewed in time, which a busy machine may not manage.
Passes if all of the victim's prompts are stored whole. With the argument `control`, the same claims are made
in 33 namespaces of one tenant.
"""

import sys
import threading
import time

from harness.wire import namespace_id
from lib import TOKEN, Key, Message, Raw, framed, new_pool, tenant
from verdict import verdict

pool = new_pool(nodes=6, memory="256MiB", token=TOKEN)
token, victim = pool.token("--write=team-*"), tenant(pool, "chat", timeout=5)


def whole_prompts(tag):
    """Of up to 20, as many as begin within 15 s."""
    whole, give_up_at = [], time.monotonic() + 15
    while len(whole) < 20 and time.monotonic() < give_up_at:
        results = victim.publish([f"{tag}{len(whole)}-{i}" for i in range(64)], [b"x" * 1000] * 64)
        whole.append(all(result.value == "stored" for result in results))
    return sum(whole), len(whole)


def claimer(number, count):
    namespace = f"team-0/model-{number}" if "control" in sys.argv else f"team-{number}/model"
    space = namespace_id(namespace)
    keys = [Key(name_space=space, high=i * 64, low=i) for i in range(count)]
    claims = [dict(tag=1, key=key, attempt=1, size_bytes=1, replicas=1) for key in keys]
    return namespace, [framed(Message(claims=claims[at : at + 1024])) for at in range(0, count, 1024)]


def hog():
    while True:
        began = time.monotonic()
        for line, (_, frames) in zip(lines, claimers, strict=True):
            for frame in frames:
                line.send_bytes(frame)
                line.receive_frame()
        holding.set()
        time.sleep(max(0, began + 0.4 - time.monotonic()))


print("beforehand, {} of {} prompts were stored whole".format(*whole_prompts("a")))
claimers = [claimer(number, 1024 if number else 32_768) for number in range(33)]
lines = [Raw(pool.address, token, namespace) for namespace, _ in claimers]
holding = threading.Event()
threading.Thread(target=hog).start()
holding.wait()
whole, tried = whole_prompts("b")
verdict(whole < tried, f"{whole} of the victim's {tried} prompts of 64 chunks were stored whole")
