"""With etcd down, the stop hook still gives up if another metadata server is out of reach for 10 s.

Every shard is then stalled, which the hook takes for a pool that is being taken down. The stall would have ended by itself; the stop lasts until etcd is back.
Passes if the hook is still waiting after 25 s. With `control`, no server is paused.
"""

import contextlib
import os
import re
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

from harness import BINARY, KIB, Pool, is_running, wait_until
from verdict import verdict

chart = Path("deploy/helm/kvtarn/templates/_helpers.tpl").read_text()
hook = re.search(r"preStop:\s+exec:\s+command: \[sh, -c, '(.*)'\]", chart)[1].replace("60s", "2s")

pool = Pool(Path(tempfile.mkdtemp()), meta=3, nodes=3)
pool.up()
client, keys = pool.client(timeout=3), [f"k{i}" for i in range(200)]


def unreadable():
    return client.start_lookup(keys).result().found.count(False)


def within(seconds, condition):
    give_up_at = time.monotonic() + seconds
    while not (met := condition()) and time.monotonic() < give_up_at:
        time.sleep(0.2)
    return met


wait_until(
    lambda: client.publish(keys, [bytes(16 * KIB)] * len(keys)) and not unreadable(),
    "the objects to be stored",
)
pool.wait_healthy()
meta = pool[pool.busiest_leader()]
pool.kill(*pool.names("etcd"))
other = next(name for name in pool.names("meta") if name != meta.name)


def blip():
    time.sleep(4)
    with pool.paused(other):
        time.sleep(14)


if "control" not in sys.argv:
    blipper = threading.Thread(target=blip)
    blipper.start()

pod = dict(PATH=f"{BINARY.parent}:{os.environ['PATH']}", KVTARN_NAME=meta.name, KVTARN_ADDRESS=pool.address)
try:
    ran = subprocess.run(["sh", "-c", hook], env=pod, capture_output=True, text=True, timeout=25)
except subprocess.TimeoutExpired:
    verdict(False, "after 25 s the hook is still waiting")
blipper.join()
within(10, lambda: not unreadable())
said, before = " ".join((ran.stdout + ran.stderr).split()), unreadable()
assert said.startswith(("Yes", "No.")), said

pool.send_signal(signal.SIGTERM, meta.name)
if not within(10, lambda: not is_running(meta.pid)):
    with contextlib.suppress(ProcessLookupError):
        os.kill(meta.pid, signal.SIGKILL)
after = 0 if within(8, lambda: not unreadable()) else unreadable()
verdict(
    "No." in said and after > before,
    f"the hook ended on '{said}'; the keys that cannot be looked up went from {before} to {after} of {len(keys)}",
)
