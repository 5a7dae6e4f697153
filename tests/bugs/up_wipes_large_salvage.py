"""`kvtarn up` makes a new pool, and wipes etcd's last disk, if that disk holds over 16 MiB.

Some 70,000 Removes leave that much. Here other keys stand in for theirs. Passes if no object is lost.
"""

import base64
import os
import shutil

from harness import KIB, missing, save
from harness.etcd import call
from lib import new_pool
from verdict import verdict


def text(data: bytes) -> str:
    return base64.b64encode(data).decode()


pool = new_pool(nodes=2, memory="16MiB", ssd="128MiB")
objects = save(pool.client(), "key", 100, 64 * KIB)
save(pool.client(), "filler", 500, 64 * KIB)  # The others are now on SSD.
for batch in range(40):
    puts = [{"key": text(f"x{batch}-{i}".encode()), "value": text(os.urandom(12_000))} for i in range(40)]
    call(pool["etcd-a"], "kv/txn", success=[{"request_put": put} for put in puts])
pool.down()
for name in ("etcd-b", "etcd-c"):
    shutil.rmtree(pool[name].dir / "data")
up = pool.run("up", "--detach", code=None, timeout=400)
if up.returncode != 0:
    verdict(True, f"the pool cannot be brought up: {up.stderr.strip()[-300:]}")
pool.release()
lost = missing(pool.client(), objects)
verdict(bool(lost), f"{len(lost)} of {len(objects)} objects are missing")
