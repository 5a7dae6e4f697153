"""A drive of 0.2.0 that missed Removes serves their keys, if it is back for the upgrade's first rebuild.

Passes if none of those keys is read. With `control`, the pool is of 0.3.0, which noted what it had forgotten.
"""

import sys
import tempfile
from pathlib import Path

from verdict import verdict

sys.path.insert(0, str(Path(__file__).parents[1] / "formats"))
from fleet import NODES  # type: ignore[import-not-found]
from stored_pool import StoredPool  # type: ignore[import-not-found]

release = "7bf192d" if "control" in sys.argv else "7b3d991"
pool = StoredPool.load(f"{release}-absent", Path(tempfile.mkdtemp()))
pool.fleet.start(*NODES, *pool.fleet.metas)
pool.fleet.wait_ready()
removed = [item for item in pool.items if item.gone and item.on_absent_node]
assert removed and not pool.misread([item for item in pool.items if not item.on_absent_node])
back = pool.misread(removed)
verdict(bool(back), f"{len(back)} of {len(removed)} removed keys are read again")
