"""A tenant keeps `--may-restart` at no, and so stops every roll, for as long as it likes.

It complains that replicas of its own small objects are wrong. Each is dropped at once, so something always
awaits repair. With the packaged units, a roll is also how its token would be revoked. Passes if the gate says
yes within 20 s.
"""

import contextlib
import threading
import time

from harness import KIB, save
from lib import TOKEN, Message, Raw, key_of, new_pool, tenant
from verdict import verdict

EVIL = "evil/model"
pool = new_pool(nodes=6, token=TOKEN)
pool.run("quota", "evil/*", "8MiB")
keys = [key_of(name, EVIL) for name in save(tenant(pool, "evil", replicas=3), "k", 32, KIB)]
meta = Raw(pool.address, pool.token("--write=evil/*"), EVIL)


def complain():
    with contextlib.suppress(ConnectionError):
        while True:
            meta.put(Message(lookups=[dict(tag=i, key=key) for i, key in enumerate(keys)]))
            for answer in meta.until("lookup_answers", len(keys)):
                if len(answer.locations) == 3:
                    replica = answer.locations[0].replica
                    meta.put(
                        Message(complaints=[dict(key=keys[answer.tag], replica=replica, wrong_object=True)])
                    )
            time.sleep(0.02)


pool.run("status", "--may-restart", "store-a")
threading.Thread(target=complain, daemon=True).start()
time.sleep(1)
gate = pool.run("status", "--may-restart", "store-a", "--wait", "20s", code=None)
verdict(
    gate.returncode,
    f"after up to 20 s the gate exits with {gate.returncode}: {(gate.stdout + gate.stderr).strip()}",
)
