# A late answer made a restore miss an object that was there

Fixed in 0.6.0. The fault pool `ssd` showed it once at 4660a828, with seed 101 and 150 s: a restore that had been cut off for a second said "miss". The key was told "exists" a millisecond later.

1. A restore finds three copies in memory, and its link is cut.
2. It renews its lease. The leader answers with the same copies, and that answer is held up.
3. The lease ends, and all three move to SSD, under new replica ids.
4. The link returns. Each node says that it has no such replica.
5. The old answer arrives. Any answer after a failure counted as the second look, so the read gave up.

That order is inferred from the leader's log and the client's record. `Reclaim.ARenewalFromBeforeADemotionIsAnsweredAfterTheReadHasFailed` forces it, and misses under the mutant `late_answer_ends_read`.
An answer now counts only if it was asked for after the failure.
