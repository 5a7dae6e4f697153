"""`kvtarn explain` asks a key's leader once, so it says that a saved key misses if the shard changes hands.

The busiest metadata server hangs, and three of its keys are explained at once. Passes if each is found.
With `control`, nothing hangs.
"""

import subprocess
import sys
import tempfile
from pathlib import Path

from harness import KIB, Pool, save, start
from verdict import verdict

pool = Pool(Path(tempfile.mkdtemp()), meta=3, nodes=3, memory="16MiB")
pool.up()
pool.wait_healthy()
hung = pool.busiest_leader()
other = next(server for server in pool.servers("meta") if server.name != hung)
keys = [key for key in save(pool.client(), "key", 40, KIB) if hung in pool.run("explain", key).stdout][:3]
assert keys
if "control" not in sys.argv:
    pool.pause(hung)
commands = [start("explain", key, f"--address={other.listen}", stderr=subprocess.STDOUT) for key in keys]
failures = [command.communicate()[0] for command in commands if command.wait() != 0]
verdict(failures, f"of {len(keys)} commands, these failed: {failures}")
