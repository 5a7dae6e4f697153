# A prefetch after one Put evicted a fifth of the pool

**How it showed.** One Put of 1 MiB, and then a prefetch of 200 MiB, evicted 108 to 147 of 600 objects, with the SSD a fifth full. Reading them twice instead evicted 51.

**Found by** a tester of the nodes' fixes.

**Cause.** For a second after a Put, promotions had no limit. They spent the write budget, and the Put answered for what it then refused.

**Fix.** A promotion is an arrival, as a fan-out copy is. What it pushes out is written on a bounded loan ([the options](../eviction-causes.md)).
A full drive that is evicting also gives up the promotion's spare, whatever the budget.

**Cost.** A node may write another memory's worth ahead of the budget. Once it owes that, or while Puts outrun its drives, it promotes only into spare memory.

**Test.** `tests/bugs/prefetch_after_put_evicts.py`, also with `reads` and `trickle`. None of them has a full drive.
