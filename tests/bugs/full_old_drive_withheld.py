"""A full drive of 0.2.0 opens whole at the upgrade, but is withheld after the pool restarts.

It has no room for the mark which says that it has opened whole, and so looks like one that was away.
`kvtarn release NODE` serves everything again. Passes if that is not needed. With `control`, there is room.
"""

import contextlib
import shutil
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

from harness import wait_until
from verdict import verdict

sys.path.insert(0, str(Path(__file__).parents[1] / "formats"))
from fleet import NODES  # type: ignore[import-not-found]
from stored_pool import StoredPool  # type: ignore[import-not-found]

pool = StoredPool.load("7b3d991-stopped", Path(tempfile.mkdtemp()))
fleet, node = pool.fleet, NODES[0]
drive = fleet.dir / node / "ssd"
files = shutil.copytree(drive, fleet.dir / "copy")
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m,mode=700", "tmpfs", drive], check=True)
# Sparse, so that the node has no space to give back.
subprocess.run(["cp", "--sparse=always", *files.iterdir(), drive], check=True)
with contextlib.suppress(OSError), open(drive / "another program's", "wb", buffering=0) as file:
    while "control" not in sys.argv:
        file.write(bytes(4096))
fleet.start(*NODES, *fleet.metas)
fleet.wait_ready()
assert not pool.misread(pool.items)
fleet.stop(node, *fleet.metas, number=signal.SIGTERM)
fleet.start(node, *fleet.metas)
fleet.wait_ready()
withheld = pool.misread(pool.items)
if withheld:
    fleet.run("release", node)
    wait_until(lambda: not pool.misread(pool.items), "the released objects")
verdict(bool(withheld), f"{len(withheld)} objects missed until `kvtarn release`")
