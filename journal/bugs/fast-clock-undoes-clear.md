# A fast clock spoils etcd's recovery, and can undo a Clear

**How it showed.** The metadata servers' clocks were fast, a Clear was made, and etcd was restored from before it. After the documented recovery the pool asked for a second.

1. In 2 runs of 6 the second did not mend it, and nor could any other until the right time had caught up.
2. With the nodes paused, a Clear that was confirmed between the two was undone: 100 of 100 objects came back.
3. At times a client that had been connected throughout got no answers after the first, while a new one did.

**Found by** a tester of [the fix that has versions leap to the clock](clear-while-etcd-behind.md), which caused it.

**Cause.** The recovery goes by the right time, and so lands below the generations of the lost history.

1. The servers note in etcd how far the nodes have got, for the next recovery to pass. They learned that from the version of each node's map. But a ticket can reach
   a node before the map does. Nodes that were cut off in that moment held objects beyond their maps. Their inventories were held up for that, and nothing was noted.
2. A Clear took only generations below its cutoff, and the lost ones were above it.
3. The client's map had the lost version, so no server thought that it needed another.

**Fix.**

1. An inventory that is held up counts as the node's word too. So whatever generation stops the pool is also noted.
2. No server's clock moves an epoch, and a recovery raises them all. So an object's epoch says whether it is from before a recovery. The record keeps the version and the epoch of
   its last 16 recoveries, and Clears judge an object as of the first recovery after it, at the latest. Every later Clear then takes it, and no earlier one does. With right clocks this changes nothing,
   since no generation is then beyond the recovery's version.
3. A server also gives its map to one that asks with a version far beyond its own. Clients choose leaders by epoch, so an older map misleads none.

**Tests.** `tests/bugs/fast_clock_undoes_clear.py`, also with `prefix`; the three `LostLeap` scenarios, which force each part; and a test in `tests/unit/meta/record_test.cc`.

**Cost.** The record grows by up to 300 bytes. A fast clock still costs a second recovery. The second fix needs `kvtarn recover` and the leaders to be of this release,
and the node to return within 16 recoveries.

## What that left open: a Clear before any recovery

If the servers are started on the old disk with no recovery, the epochs say nothing either. This is the script's `unrecovered`, which is expected to fail. Take two histories:

- A Clear, the backup, a Clear by a fast clock, a Put, the restore. The object must be kept, since a recovery loses no chunk.
- The backup, a Clear by a fast clock, a Put, the restore, a Clear. The object must go.

If clocks may be wrong and servers may restart at any time, both can leave the same record, and an object of the same generation and epoch. So nothing that is done when the node returns is right in both,
unless objects carry the history of their namespace's Clears, which those on existing drives do not.

Nor can the Clear be refused for just as long as it is in doubt. To the server, this pool is exactly one that lost nothing, and whose nodes are away. Waiting for one node would stop
Clears in such a healthy pool, and a new or emptied node would end the wait knowing nothing. Waiting for all that etcd lists stops Clears for one dead node, and misses those that joined in the lost history.

The leap stays, since without it the same Clear is undone with no wrong clock at all.

A tester showed that no clock need be wrong if the version is ahead for another reason, as it is for 36 hours after release 0.2.0 has recovered a pool twice: `tests/bugs/version_ahead_undoes_clear.py`, which is
expected to fail. The faster clock that this release first had passed that lead. It was given up, because [a recovery after a rollback then freed saved objects](rollback-then-recover.md), which takes
only the documented steps. To add the lead to the clock would keep the version ahead of 0.2.0's for good, and so bring that bug back.

## The fix that closed it

The argument above assumed that two histories can give an object the same numbers. With [eras](../eras-and-notebooks.md) they cannot, and no clock is read.
The leaps and the three fixes above are gone. `unrecovered` and `version_ahead_undoes_clear.py` now pass, and the `Restore` scenarios have replaced `LostLeap`.
