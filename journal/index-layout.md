# The index's layout

**Problem.** One server may hold all 30 million objects, and should hold 150 million, at 128 bytes each or less. Nothing may
stall on that size: a lookup has 2 ms.

**Choice.** Each shard keeps fixed rows of 88 bytes in pages that never move, chained from 4-byte buckets that grow by linear
hashing (`src/meta/index/record_table.h`).

| Bytes | |
|---|---|
| 16 | the key's digest |
| 24 | the object's id and checksum |
| 24 | two replicas: an id, and a session's slot with the tier |
| 8 | last use and lease, the second as a distance from the first |
| 8 | size, wanted replicas, and a number that stands for namespace and generation |
| 8 | links: the next row in the bucket, and any further replicas, at 16 bytes each |
| 8 | two buckets |

Measured as the whole process's resident memory over its objects, with 1,800 nodes (`kvtarn bench meta`, e0c5e94):

| Objects | 2 M | 10 M | 30 M | 150 M |
|---|---|---|---|---|
| Bytes each | 122 | 102 | 99.0 | 97.0 |

Those have two replicas. Objects that are in both tiers of both holders take 32 bytes more; if all that is in memory were,
that would add 4 to the average. That is arithmetic, not a measurement.

## The options

| Option | Bytes an object | Worst stall | |
|---|---|---|---|
| Mooncake Store's master | 883 | an 18 s eviction pass | measured before the design |
| etcd | 650 to 775 | | the same |
| One flat hash table of 80-byte entries | 170 to 181, being under half full | 3.4 s when it grows | the same |
| 1,024 such tables | the same | 5 ms | the same |
| Rows, with flat tables of row numbers | about 95 | a rehash must visit every row of a table | not built |
| **Rows, with linear hashing** | 96 | two bucket splits an insertion | |

Chaining costs a second cache miss on some lookups, which open addressing would not. Prefetching for a whole batch hides
much of it. What decided was that a row's position never changes, so it is a cursor that survives any change: snapshots,
the sweep and the search for repairs all use it.

## How nothing walks it

- **A node's loss or return** is one entry in each shard. A replica names its session, whose state says whether it counts.
  Dead replicas are dropped when a decision meets them, or by a sweep of 4,096 rows a millisecond for the whole server.
- **Clearing a namespace** is the same, with the generation.
- **Counts** are running totals: records for each session and generation, records short of holders, leases by the tick in
  which they end. So `under_replicated` may count an object twice while both its holders are absent.
- **A snapshot** is ordinary entries. They say what a thing is, never how it changed, so a part and the log may overlap.
- **Discarding a copy** gives its pages back to a pool, and visits no row. The pool never returns memory to the system.

## Wrong guesses

- A 32-bit deadline in milliseconds seemed enough. It wraps after 49 days, and a dead lease would come alive.
- A lookup was reckoned at 0.3 µs. In a virtual machine it profiled at nearly 1 µs, with the prefetch instructions
  themselves among the hottest, which points to misses in the page tables. The pages now come from huge pages (06a2a77). That
  change was not measured alone.
- A fixed grace period seemed enough for a rebuild. It was sized for leases, and 30 M objects take four times as long to adopt.
