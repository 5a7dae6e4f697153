# Idle near copies, without a probe for each

Shipped. To [erase near copies](erasing-copies.md), a node asked about each every 15 s. A review of the design calculated 0.5 to 3.4 million keys a second for 1,800 nodes, against a design load of 120,000.

| Option | Against |
|---|---|
| Ask less often | The promise is 30 s |
| A count of each shard's Removes in the answer | Four Removes a second would bring all the probes back |
| A stamp of the namespace's Clears and ages | A second statement of when an object is cleared or held, which could drift from the first |
| **One copy's answer vouches for its cohort, and lists the keys that were removed** | A copy of an evicted object now stays until its room is wanted |

`near/watches.h` has the rule. Each copy is still asked about once. After that a node asks once in 5 s at most for each namespace, shard and leader, and once for each removed key that it has.
It asks about every copy of a cohort after a failover, a Clear, or over 1,024 Removes in one shard between two questions. The lapse after 25 s is as it was, so a lost message still errs toward erasing.

| One node, 30,000 idle copies of plain keys, 64 shards | Probes a second | Metadata servers, % of a core | Node |
|---|--:|--:|--:|
| Before | 2,025 | 1.31 | 0.69 |
| After | 13 | 0.88 | 0.37 |
| Before, with 9 Removes a second | 1,999 | 3.68 | 1.04 |
| After | 19 | 3.43 | 0.77 |

That is one run of 30 s each, on a busy machine. For 1,800 nodes it comes to 23,000 probes a second for each namespace that all of them keep, and one for each new copy. `kvtarn bench meta` does not model that.

A review postponed its doubts beyond 4,096 by 2 s, so of many that fell due together only five times that were asked about in time. It now spreads them over the next reviews.

**Tests.** The `NearWatch` scenarios run a keeper against real leaders, through Removes, evictions, Clears, ages and a failover. `KeeperOfManySlots` has the postponed doubts. No model in `spec/` covers this.
