# A node that could only send was no source for a repair or a drain

**How it showed.** Its drain moved nothing, and 5 of 48 objects went with it. After another node's death, 16 were never repaired.

**Found by** a tester of the fixes.

**Cause.** The fix that replaces a stuck node's replicas also stopped reading them.

**Fix.** They are the last choice of source, unless a repair from that node has failed in the last 12 s. Without that limit, the next tester saw doomed repairs crowd out sound ones: 74 of 330 in a minute (`tests/bugs/stuck_source_starves_repair.py`).

**Test.** `tests/bugs/stuck_node_is_no_source.py`, also with `death`.

**Cost.** Repairs from a node that cannot send either are tried, and fail.
