# A sole metadata server polled without rest once etcd and all its nodes were gone

**Found** once, as [1.3 cores for an hour](open-after-0-4.md), and repeated by a review of the records.

**How it showed.** A pool had one metadata server and three nodes. etcd and the nodes were killed. Two minutes later, about when the nodes are given up, the server went from 2% of a core to 14%, and stayed there.
Five of eleven pools without etcd did that within three minutes, and neither of two with etcd. Its memory did not grow.

**Cause.** Giving up the nodes left the leaders something to sweep. Without etcd a sole server finishes no round, so no chore was admitted. But they stayed due, and took their whole share of the time.

**Fix.** A stuck shard has no chore due. Each tick of the fleet looks again.

**Test.** `LaneTest.AStuckLeaderRestsUntilItMayDoItsChores`.
