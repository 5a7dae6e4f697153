# One hung drive of four evicted 30% of a pool

**How it showed.** Seven nodes took 100 Puts a second, and one drive hung for 5 s. About 270 of 900 objects went, with the fullest SSD at 15%.

**Found by** a tester of the data path and the storage node.

**Cause.** The drive got demotions for 3 s, which filled the node's window. Writers queued while the other drives wrote, so the node called itself behind, and skipped demotions.

**Fix.** A drive that *trails* the others gets a demotion only if they have no room, and others are proposed in place of those that it holds.
A node is not behind while any drive lags or trails ([the options](../eviction-causes.md)).

**Tests.** `tests/bugs/one_slow_drive_evicts.py`; `BesideRoom.OneDriveOfSeveralHangsUnderAStreamOfPuts`, with the mutant `trailing_drive_evicts`.

**Cost.** While one drive lags, Puts that outrun the others wait or are refused.
