# Nodes that kept restarting stopped all repair

While two nodes crashed over and over, 0 to 423 of 800 repairs were made in 40 s, and the next death lost 40 to 55 of 500 objects. A tester of repair and recovery found it in 9484a8c.

**Cause.** Every page of an inventory put the shard's search off by a second, with no bound.

**Fix.** Only a page that brings a replica which the index lacked does so, and for at most 3 s in 12. See [the design](../recovery-on-slow-links.md).

**Test.** `tests/bugs/inventories_stop_repair.py`, and `RecoveryTest.RepairGoesOnWhileInventoriesKeepBringingReplicas`.

**Cost.** If nodes that were given up take over 3 s to list their replicas, some are made again needlessly.
