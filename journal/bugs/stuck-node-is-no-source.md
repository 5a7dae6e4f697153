# A node that could only send was no source for a repair or a drain

**How it showed.** Its drain moved nothing, and 5 of 48 objects went with it. After another node's death, 16 were never repaired.

**Found by** a tester of the fixes.

**Cause.** The fix that replaces a stuck node's replicas also stopped reading them.

**Fix.** They are the last choice of source.

**Test.** `tests/bugs/stuck_node_is_no_source.py`, also with `death`.

**Cost.** Repairs from a node that cannot send either are tried, and fail.
