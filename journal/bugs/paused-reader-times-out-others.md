# One paused node timed out other servers' restores

**Found by** a tester of readers that feed readers, before their release.

**How it showed.** With a prompt that takes a link 3.6 s, pausing an earlier reader's node timed out the next reader too, in 4 of 4 rounds.

**Cause.** A fetch bore a silent source for 1.5 s, so as not to swamp the holder, however little time its reader had.

**Fix.** It bears silence for a tenth of that time, and 0.5 s at least. In three rounds no other server's restore then failed. The reader on the paused node's own server still loses 1.5 s, and timed out in two; in 0.6.0 it did not use its node.

**Tests.** `FedReaderTest.WithTheDefaultTimeoutItLeavesAsSoonAsACrowdDoes`.
