"""A node that has the name of a metadata server is always "back" to `kvtarn roll`, which goes on to the next.

Both are named after their host by default, the packaged settings give neither a name, and roll's example command needs
both to be the host's. The guide asks for another --name, but the pool accepts this and calls itself healthy. Serving()
in roll_command.cc keeps both roles in one set. Here the new release's nodes cannot start.
Passes if the roll stops at the first node, or such a node is refused. With `control`, the names differ.
"""

import sys
import time
from pathlib import Path

import racked
from verdict import verdict

pool = racked.RackedPool(4, 0, "64MiB")
names = [("host" if "control" in sys.argv else "m") + str(i) for i in range(3)]
pool.port |= {name: 7200 + i for i, name in enumerate(names)}
pool.start(*names)
time.sleep(3)
if not pool.whole():
    verdict(False, "the nodes were refused")
pool.store(20)
for name, process in pool.running.items():
    Path(f"{pool.dir}/{name}.pid").write_text(str(process.pid))
command = f'kill -INT "$(cat {pool.dir}/$1.pid)" && sleep 1'
pool.cli("roll", "--nodes-only", "--timeout=25s", "--run", command, code=None)
down = [name for name, process in pool.running.items() if process.poll() is not None]
verdict(len(down) > 1, f"the roll took down {down}")
