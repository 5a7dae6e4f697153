# Restoring etcd undid confirmed Removes and Clears

**How it showed.** After the documented recovery from a backup, 20 of 20 cleared objects and 20 of 20 removed ones could be read again.

**Cause.** etcd alone knew of those calls, and a recovery served whatever the nodes offered.

**Fix.** A recovery, or any sign of a loss, [holds the earlier objects](../eras-and-notebooks.md) until `kvtarn release`. Nodes and running servers give back what they know.

**Tests.** `tests/bugs/restore_undoes_calls.py`, in five ways; the simulator's `--restored` runs; and its `Restore` scenarios.

**Cost.** After a restore the cache is cold until an operator acts.
