# After thousands of Removes a rebuild was slow, and on a busy etcd did not end

**How it showed.** With 4,096 Removes on each of 64 shards, Puts failed for 24 s after a restart. On busy cores, 3 of 8 shards were still down after 75 s. No release had this bug.

**Found by** a tester of [the fix for Removes](removed-returns-for-good.md), which caused it.

**Cause.** A shard's Removes were read from etcd in one call, which had a second and 8 MiB, and kept nothing if it failed. The wait for leases began only afterwards.

**Fix.** They are read 500 keys at a time, and the wait for leases runs meanwhile.

**Test.** `test_a_rebuild_reads_more_from_etcd_than_one_answer_holds`.

**Cost.** A shard still takes no inventory until it has read its Removes, so in that case reads come back some seconds later than in a pool that has had none.
