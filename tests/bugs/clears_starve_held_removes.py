"""During a hold, one tenant's Clears stop every Remove, just when the operator must repeat the lost ones.

Each Clear makes every shard read all its bars from etcd again, and none is written meanwhile.
Passes if 20 Removes are all confirmed within the default timeout. With `control`, the hold is released first.
"""

import sys
import threading
from concurrent.futures import ThreadPoolExecutor

from harness import run, wait_until
from lib import new_pool
from verdict import verdict

pool = new_pool(nodes=2)
operator, clearer = pool.client(), pool.client(namespace="chat/model")
with ThreadPoolExecutor(64) as threads:
    assert all(threads.map(operator.remove, (f"early{i}" for i in range(10_000))))
pool.kill("meta-a")
run("recover", f"--etcd=http://{pool['etcd-a'].listen}")
pool.restart("meta-a")
wait_until(lambda: pool.status()["ready"], "the rebuild")
if "control" in sys.argv:
    pool.release()


def keep_clearing() -> None:
    while True:
        clearer.clear()


assert clearer.clear()
threading.Thread(target=keep_clearing, daemon=True).start()
with ThreadPoolExecutor(5) as threads:
    failed = 20 - sum(threads.map(lambda i: operator.remove(f"k{i}", timeout=5), range(20)))
verdict(failed, f"{failed} of 20 Removes failed")
