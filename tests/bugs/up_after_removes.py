"""After many Removes, `kvtarn up` can no longer recover etcd from the one disk that is left.

Arguments: the number of Removes, and `control` for none.
"""

import shutil
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import KIB, Pool, missing, save
from harness.etcd import call
from verdict import verdict

removes = 0 if "control" in sys.argv else int((sys.argv[1:] or [40_000])[0])
pool = Pool(Path(tempfile.mkdtemp()), meta=1, nodes=2, memory="16MiB", ssd="128MiB")
pool.up()
client = pool.client()
objects = save(client, "key", 100, 64 * KIB)
save(client, "filler", 500, 64 * KIB)  # The others are now on SSD.
began = time.monotonic()
with ThreadPoolExecutor(8) as threads:
    assert all(threads.map(client.remove, (f"none{i}" for i in range(removes))))
count = call(pool["etcd-a"], "kv/range", key="AA==", range_end="AA==", count_only=True)["count"]
print(f"{removes} Removes took {time.monotonic() - began:.0f} s; etcd has {count} keys")
pool.down()
for name in ("etcd-b", "etcd-c"):
    shutil.rmtree(pool[name].dir / "data")
for _ in range(2):
    began = time.monotonic()
    up = pool.run("up", "--detach", code=None, timeout=400)
    print(f"up ended with {up.returncode} after {time.monotonic() - began:.0f} s: {up.stderr.strip()}")
    if up.returncode == 0:
        pool.release()
        lost = missing(pool.client(), objects)
        verdict(bool(lost), f"{len(lost)} of {len(objects)} objects are missing")
verdict(True, "the pool cannot be brought up")
