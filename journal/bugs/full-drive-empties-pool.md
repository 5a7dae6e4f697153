# One node's full file system had objects evicted from a nearly empty pool

**How it showed.** Another program filled the file system of one node in eight. 160 of the next 400 objects were evicted, while the other SSDs were 6% full.

**Found by** the tester who checked the promises under faults.

**Cause.** What left that node's memory counted as an ordinary eviction, which takes the object's other pieces too. Only a drive that lagged or failed had a piece go alone.

**Fix.** A node that can demote nothing because a file system is full is treated like those. The piece goes alone, and is made again elsewhere.

A tester of that filled every node's file system. Pieces then went alone with nowhere to be made again, and one node's death lost objects. So where fewer nodes have room than the object has pieces,
it is an ordinary eviction, as before.

**Tests.** `tests/bugs/full_drive_empties_pool.py` and `full_drives_strip_copies.py`.

**Cost.** Repairs, for as long as the file system is full. Those evicted in their turn, so [one rule for all evictions](../eviction-causes.md) has replaced this fix.
