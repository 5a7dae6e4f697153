"""If two pools have one of a command's two addresses each, it acts on the one that is listed last.

The first address is the pool's. The second is stale, and a neighbour's server has it now. Release 0.4.0
cleared the first. Passes if the neighbour loses nothing, and a confirmed `clear` empties the pool. With
`control`, nothing listens at the second address.
"""

import sys

from harness import KIB, missing, run, save
from lib import new_pool
from verdict import verdict

pool, neighbour = new_pool(nodes=2), new_pool(nodes=2)
ours, theirs = save(pool.client(), "ours", 5, KIB), save(neighbour.client(), "theirs", 5, KIB)
stale = "127.0.0.1:1" if "control" in sys.argv else neighbour.address
result = run("clear", f"--address={pool.address},{stale}", "default", code=None)
left, lost = len(ours) - len(missing(pool.client(), ours)), len(missing(neighbour.client(), theirs))
verdict(
    lost or (result.returncode == 0 and left),
    f"`clear` exits with {result.returncode}; {left} of the pool's 5 objects are still read, "
    f"and the neighbour lost {lost} of 5",
)
