"""Without rack labels, each new try of a roll to a release that cannot start still takes down one more node.

ObjectionToRoll heeds only labelled racks that are wholly down. Its command ends a node and starts none. Passes if
only one node goes down in three tries. With `control`, each node has a rack label of its own.
"""

import sys
from pathlib import Path

from racked import RackedPool
from verdict import verdict

pool = RackedPool(9, 9 * ("control" in sys.argv), "32MiB")
pool.store(60)
for name, process in pool.running.items():
    Path(f"{pool.dir}/{name}.pid").write_text(str(process.pid))
command = f'kill -INT "$(cat {pool.dir}/$1.pid)" && sleep 1'
for _ in range(3):
    pool.cli("roll", "--nodes-only", "--timeout=20s", "--run", command, code=None)
down = sorted(name for name, process in pool.running.items() if process.poll() is not None)
verdict(len(down) > 1, f"three tries took down {down}")
