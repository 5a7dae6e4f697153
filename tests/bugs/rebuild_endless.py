"""One node that keeps restarting holds a rebuild open for ever: the whole pool refuses Puts, and no lease is
taken to have ended.

The node is empty. It lives for a second, and is started again a second later, as the packaged unit would. The
only metadata server restarts once. Passes if Puts are taken again within 45 s. With the argument `control`,
the node stays up.
"""

import subprocess
import sys
import threading
import time

from harness import KIB, free_address, payload, save, start
from lib import new_pool
from verdict import verdict

pool = new_pool(nodes=6)
client = pool.client(timeout=2)
save(client, "old", 50, 16 * KIB)
flags = ["--name=flaky", f"--listen={free_address()}", f"--address={pool.address}", "--memory=16MiB"]


def supervise():
    for _ in range(60):
        node = start("node", *flags, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        time.sleep(100 if "control" in sys.argv else 1)
        node.kill()
        node.wait()
        time.sleep(1)


def stored(prefix):
    keys = [f"{prefix}-{i}" for i in range(64)]
    return sum(
        result.value == "stored" for result in client.publish(keys, [payload(key, 16 * KIB) for key in keys])
    )


threading.Thread(target=supervise, daemon=True).start()
time.sleep(4)
print("beside the failing node, before the rebuild:", stored("before"), "of 64 Puts are stored")
meta = pool.names("meta")[0]
pool.kill(meta)
pool.start("restart", meta)
began = time.monotonic()
while (count := stored(f"after-{time.monotonic()}")) < 48 and time.monotonic() < began + 45:
    time.sleep(1)
print(pool.status()["problems"])
verdict(
    count < 48,
    f"{time.monotonic() - began:.0f} s after the metadata server restarted, {count} of 64 Puts are stored",
)
