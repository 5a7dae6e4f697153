# A leader could lack some of its shard's Removes, or wait for etcd without need

**How it showed.** In the code, and then in unit tests. No release had this bug. A removed object came back with an absent node:

- if release 0.2.0 had rebuilt the shard, and its successor died while it logged the Removes that it had read from etcd, or forgot some before it had read them;
- if 0.2.0 had rebuilt the shard, and handed it over empty;
- if 0.2.0 had led the shard for a while, since it erases all but 4,096 of the tombstones in which Removes are logged.

And a shard that had never had a Remove read etcd after every failover. If etcd failed just then, no node could attach and no Remove was confirmed.

**Found by** a reviewer of [an earlier fix](upgrade-after-removes.md). The third way showed while that was being mended.

**Cause.** A new leader guessed whether its log had all the Removes, by whether it had objects and *bounds*. The bounds were logged before the reading had ended, and not at all if etcd had nothing.

**Fix.** Only a leader that knows all the Removes logs the bounds, and it always does. They say how many are in etcd. A leader reads etcd if its log has no bounds, or fewer
Removes than that. Until then it forgets none. While the reading fails, it confirms a Remove that every node has answered, as it does while a write fails.

**Tests.** `tests/unit/meta/leader_bars_test.cc`.

**Cost.** One entry in each shard's log. The first leader to inherit a shard from 0.2.0 must read etcd before it takes an inventory, now also if the shard is empty. If etcd fails in
the moment after that handover, a node that restarts waits for it, and Removes wait for that node.
