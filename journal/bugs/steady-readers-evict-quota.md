# Plain reading evicted half of a tenant's objects

**Found by** a tester of the data path. A tenant was at 90% of its quota, in a pool that was two thirds empty. Thirteen servers read four prompts, and 102 of its 176 other objects went. No release had this bug.

**Cause.** Readers that feed readers make copies before any crowd needs them, and the quota evicted for those as for a crowd's.

**Fix.** Only a plan that a crowd needs, or that one server's readers share, is charged. Other copies must fit in the room that is left, as a read-only token's do. None went in the same run.

**Cost.** A tenant at its limit gets few such copies, and reads as it did in 0.6.0.

**Test.** `FeedingReaders.AFullQuotaEvictsNothingForCopiesThatNoCrowdNeeds`.
