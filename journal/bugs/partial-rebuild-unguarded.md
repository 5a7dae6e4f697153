# A server that could rebuild only some shards waited for no half of the nodes

**Found by** a tester of the calendar's fixes. All metadata servers stop, and one returns early with one node of five. With five servers it has had no copy of some shards, which wait for a fence. So it was with three, after 3 of 7 graceful stops.
One wrong clock then freed or served 13 to 15 objects of 100, and a silent rollback of etcd served 15 removed keys.

**Cause.** Older objects were held for the nodes' notebooks and clocks only once every shard had been emptied.

**Fix.** They are also held when a swap empties some shard while no shard's leader is heard.

A first fix (03181f4f) held them whenever any shard was emptied, and its tester broke it. Shards that had been rebuilt before kept their earlier epoch, so their new objects counted as old: Puts were refused, and a skip of the calendar kept expired objects.

**Test.** `Restore.SoDoesTheRebuildOfOnlySomeShards`, which catches the mutant `partial_rebuild_unguarded`.
