# Removed objects came back with an absent node

Of 60 objects whose Remove was confirmed, 20 came back with a node that had been away for 16 s. It was found by the outside review of 3cd7f4d.

**Cause.** The shard barred only the replicas that it listed. It had already dropped those of a node that it had given up.

**Fix.** Every Remove logs its key and cutoff, and no object from before that is adopted (`meta/leader/removal/bars.h`). This holds for any length of absence, through
failovers, and for an SSD or kept memory that was rolled back. Beyond 4,096 a bar is dropped,
but [only if no known node has missed it](removes-destroy-returning.md).

That was not enough: bars were lost with the last copy of their shard. [A second fix](removed-returns-for-good.md) followed. At first these were weighed, and not built:

| Way | Against it |
|---|---|
| Keep the bars in the record in etcd | It has room for about a thousand, and each Remove would be a swap, paced to one or two a second, just while nodes are failing. |
| Have the nodes that were present repeat them in their inventories | The absent node may report first, and a power cut loses them all. |
| Note in etcd which nodes missed a Remove, and distrust those after a rebuild | It loses their single copies, and misses a node that a restarted server has never heard. |
| Confirm no Remove while a node is away | A large pool nearly always has one away. It also needs a list of the nodes in etcd. |

**Tests.** `tests/bugs/removed_returns.py`, and `AbsentHolderTest`. The simulator and the fault suite now excuse a return only after a rebuild. The deliberate bug
`condemned_copy_published` has gone, since it needed a removed object to be adopted again.

**Cost.** One log entry for each Remove, and by estimate 1 MB for each shard once it has seen 4,096. Speed was not measured.
