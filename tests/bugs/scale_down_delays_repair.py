"""After over half of the nodes were drained and stopped, a death is repaired ten times as late.

Five of eight nodes leave, and a sixth dies. Passes if all objects outlive another death 25 s later.
With `control` the drained nodes keep running.
"""

import signal
import sys
import time

from harness import KIB, missing, save
from lib import new_pool
from verdict import verdict

pool = new_pool(nodes=8, memory="16MiB")
first, second, _, *leaving = pool.names("node")
client = pool.client(near_copies=False)  # What the pool itself has is the question.
objects = save(client, "k", 20, KIB)
for name in leaving:
    pool.run("drain", name)
if "control" not in sys.argv:
    pool.kill(*leaving, number=signal.SIGTERM)
pool.kill(first)
time.sleep(25)
pool.kill(second)
lost = missing(client, objects)
verdict(lost, f"{len(lost)} of {len(objects)} objects cannot be read")
