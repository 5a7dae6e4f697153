# A quota charged one left-over piece as a whole object

**Found by** a tester of the operator's tools, in 0.6.0.

**How it showed.** A tenant wrote at its quota while a node was away, so that node kept a piece of each evicted object. After a restart of the pool, 11 to 15 of 72 saved objects were evicted, though the nodes held 112 MiB and the quota was 150.

**Cause.** The rebuild adopted those pieces as fragments, and every record was charged for all the replicas that it wants. So were the fragments of objects that had lost two nodes. After a rebuild all records also seem equally cold, so whole objects went while useless pieces stayed.

**Fix.** A fragment is charged for the pieces that it lists, and the charge follows them. A record that can be read still counts in full, since repair takes that space without asking the quota.
A fragment ranks as if it lay deeper than any prompt's tail, which is 2 s. Ranking it before everything lost: the fragments of a shard that is rebuilding cannot go yet, and would hold up the tenant's evictions in all other shards.

**Tests.** `FragmentQuotaTest`, with the mutants `fragment_charged_in_full` and `fragment_ranks_as_whole`. The simulator's measure of a tenant's space had the same mistake, and so failed seed 804 once the leader was right. It now counts a fragment's pieces too.

**Cost.** A leader counts a record's pieces before and after each change of its replicas, which was not timed. Fragments can hold up a tenant's evictions for the last 2 s of a rebuild. `stored_bytes` of a namespace is lower while it has fragments.
