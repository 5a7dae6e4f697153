"""A dead node that has the name of a live metadata server cannot be retired.

Both are named after their host unless told otherwise, and docs/restarts.md allows for that. `Retire` looks among the metadata
servers first, and refuses. So the wait for that node cannot be ended, nor the Removes that it blocks let through.
Passes if the node has left the status, and the server has not. With `control`, the node has a name of its own.
"""

import sys
import time

import racked
from harness import start, wait_until
from verdict import verdict

pool, name = racked.RackedPool(3, 0, "32MiB"), "other" if "control" in sys.argv else "m0"
node = start(
    "node",
    f"--name={name}",
    "--listen=127.0.0.1:7200",
    f"--address={racked.ADDRESS}",
    "--memory=32MiB",
    **pool.quiet,
)
wait_until(lambda: len(pool.status()["nodes"]) == 4, "the node")
node.kill()
time.sleep(3)
said = pool.cli("retire", name, "--dead", code=None)
status = pool.status()
verdict(
    len(status["nodes"]) != 3 or len(status["meta"]) != 3,
    f"retire said '{(said.stdout + said.stderr).strip()}'; status: {status['problems']}",
)
