# A server that could rebuild only some shards waited for no half of the nodes

**Found by** a tester of the calendar's fixes. All metadata servers stop, and one returns early with one node of five. With five servers it has had no copy of some shards, which wait for a fence. So it was with three, after 3 of 7 graceful stops.
One wrong clock then freed or served 13 to 15 objects of 100, and a silent rollback of etcd served 15 removed keys.

**Cause.** Older objects were held for the nodes' notebooks and clocks only once every shard had been emptied.

**Fix.** They are held when any shard is. A server that has already heard half of the nodes, or has its calendar, still holds nothing.

**Cost.** What is put between two such rebuilds also waits for half of the nodes.

**Test.** `Restore.SoDoesTheRebuildOfOnlySomeShards`, which catches the mutant `partial_rebuild_unguarded`.
