"""Two ways past a quota with the unmodified client, each of which evicts another tenant's objects.

One large publish whose keys are being looked up, under 32 MiB; and one-byte objects, under 1 MiB.
Passes if the victim loses nothing.

A quota of 1 MiB lets about 600 objects through in a second, by design (kHeardAfter and the margin, in quotas.cc),
so the second attack lasts some eleven minutes. What tells a hang is therefore the time of each publish.

Time limit: 1800 s.
"""

import signal
import time

from harness import MIB, missing, payload, save
from lib import TOKEN, new_pool, quota, tenant
from verdict import verdict


def one_large_publish(evil):
    keys = [f"k{i}" for i in range(140)]
    call = evil.start_publish(keys, [payload("x", 4 * MIB)] * len(keys))
    while not call.done():
        evil.lookup(keys)
        time.sleep(0.02)
    for _ in range(6):
        evil.lookup(keys)
        time.sleep(1)


def tiny_objects(evil):
    for batch in range(200):
        signal.alarm(60)
        evil.publish([f"{batch}-{i}" for i in range(2000)], [b"x"] * 2000)
    signal.alarm(0)


def lost_to(attack, memory, limit, count):
    pool = new_pool(nodes=6, memory=memory, token=TOKEN)
    pool.run("quota", "evil/*", limit)
    objects = save(victim := tenant(pool, "chat"), "v", count, 4 * MIB)
    assert not missing(victim, objects)
    attack(tenant(pool, "evil"))
    print(f"{attack.__name__}: the quota shows {quota(pool)}")
    lost = len(missing(victim, objects))
    pool.close()
    return lost


large, tiny = lost_to(one_large_publish, "128MiB", "32MiB", 60), lost_to(tiny_objects, "64MiB", "1MiB", 30)
verdict(
    large or tiny, f"the victim lost {large} of 60 to one large publish, and {tiny} of 30 to one-byte objects"
)
