"""`kvtarn up` erases a pool that serves, if the `up` that made it did not live to see it ready.

The first `up --detach` gets SIGHUP, as when its terminal closes, once the servers have started. They run on,
`status` calls the pool ready, and Puts are stored. Then comes a plain `down` and `up`. Passes if the objects
that were on SSD can be read. With `running`, there is no `down`: one node gets SIGTERM, and `up` is to start
it. With `control`, the first `up` gets no signal.
"""

import signal
import sys
import tempfile
import time
from pathlib import Path

from harness import KIB, Pool, missing, save
from verdict import verdict

pool = Pool(Path(tempfile.mkdtemp()), nodes=3, memory="16MiB", ssd="128MiB")
up = pool.start("up", "--detach", "--nodes=3", "--memory=16MiB", "--ssd=128MiB")
while not ((pool.dir / "pool.json").exists() and all(server.pid for server in pool.servers())):
    time.sleep(0.005)
if "control" not in sys.argv:
    up.send_signal(signal.SIGHUP)
print("the first up ended with", up.wait())
pool.wait_healthy()
client = pool.client()
objects = save(client, "key", 100, 64 * KIB)
save(client, "filler", 800, 64 * KIB)  # The others are now on SSD.
print(pool.run("status").stdout.splitlines()[0])
if "running" in sys.argv:
    pool.kill("store-a", number=signal.SIGTERM)
else:
    pool.down()
pool.up()
lost = missing(pool.client(), objects)
verdict(lost, f"{len(lost)} of {len(objects)} objects are gone")
