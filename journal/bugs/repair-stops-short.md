# Repairs and drains stopped at seven eighths of a node

**How it showed.** A node that had been 95% full came back empty, or was drained into its equal. 19 of 243 objects stayed short, or the drain failed, though all
would have fitted. No release had this bug.

**Found by** a tester of [the rule that repairs wait for room](repair-evicts-beside-room.md), which caused it.

**Cause.** The leader took an eighth of a node's memory for what the node keeps free. It keeps a sixty-fourth at most.

**Fix.** The leader leaves twice what the node keeps. So repairs still wait for the last one or two hundredths of a node, and `status` says so.

**Test.** `tests/bugs/repair_stops_short.py`, also with `racks drain`.

**Cost.** Nothing that is known.
