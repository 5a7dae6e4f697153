# Removed objects came back after a rebuild or from a failed SSD, and a dead node blocked Removes

**How it showed.** After [the first fix](removed-returns.md), removed objects came back with an absent node once the only metadata server had
restarted. They came back from an SSD that had failed, 4,096 Removes later. And once a dead node had missed 12,000 Removes of a shard, no more were confirmed.

**Found by** the outside review of 3cd7f4d, and by a tester of the first fix.

**Cause.** Bars lived only in the shard's memory, and the leader had to know who had missed one before it could drop it. It cannot know that of a disk.

**Fix.** Bars are a log that is cut short, and the holders keep the checkpoint (`meta/leader/removal/bars.h`).

- Each batch of bars is written to etcd, under a key of its own, before its Removes are confirmed. A rebuild reads them before any inventory.
- To forget the oldest 256, the leader withdraws them once more. Each node then notes the new *horizon* in each drive's catalogue, and for its memory. So the
  note fails, moves and goes back in time together with the replicas.
- An inventory is asked for with the shard's horizon. From a drive or a memory that is short of it, the node withdraws all that is older.
- The horizon waits for every node that has not been given up, so nothing that promise 2 covers is lost. It does not wait for a dead one.

| Way that lost | Why |
|---|---|
| Only a count of Removes in etcd, and no bars | A node that had missed one Remove would lose its whole shard at a rebuild, though it was away for two seconds. |
| A list in etcd of who has missed a Remove | The same, and it cannot see a drive that is rolled back, or is taken out and put back. |
| No Remove without etcd | The pool is promised to serve without it. So one that every node has answered is confirmed all the same, and is written when etcd returns. |

**What no fix can do.** If etcd is out of reach at a Remove, the shard's copies all die before it returns, and the holder's disk is rolled back, then all that is durable
is as it was before the Remove. Only refusing every Remove without etcd would help. And a shard of bounded memory that is sent Removes without end must in the end refuse them, or
distrust a node that is away. It refuses while the pool is waiting for that node, which is 13.5 s, or the time of a graceful restart, and distrusts it afterwards.

**Tests.** `tests/bugs/removed_returns.py rebuild`, `removed_returns_from_ssd.py`, `dead_node_blocks_removes.py`, `tests/cluster/test_bars.py`, and eight scenarios in
`tests/sim/scenarios/remove_test.cc`. Three seeds in ten now keep only a few bars. The simulator and the fault suite excuse a return only if etcd may have refused the Remove.
The deliberate bugs are `bars_lost_in_rebuild` and `horizon_ignored`.

**Cost.** A Remove waits for one more round and a write to etcd, and each key is withdrawn twice. A server writes at most 256 KiB a second for that. etcd keeps
up to a key for each bar that is remembered. A Remove fails while etcd and a node are both away. A node that returns after missing over 16,384 Removes of a shard loses
what it held there, as does a drive that has missed 4,096.
