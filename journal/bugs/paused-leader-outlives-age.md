# A leader that was paused through a wrong clock's rebuild keeps objects past their age

**Still open. Found by** a tester of [the fix for partial rebuilds](partial-rebuild-unguarded.md), which caused it. That fix stays, since the bug that it ended needed no wrong clock.

**How it showed.** Four of five metadata servers are paused, and the nodes stop. The fifth restarts an hour fast with one node, rebuilds one of two shards, and takes a Put. Then everything returns.
Of 60 objects that were put afterwards, 31 were read after 18 s, under an age of 8 s. It showed in four runs of five, and never with right clocks.

**Cause,** by reading. The paused leader's shard keeps its old epoch, so the calendar's skip covers its new objects too.

No fix has been tried. One would be to renew any epoch that is before a skip, `unvoted_before` or `unwitnessed_before`, as `Copies::RenewEarlyEpochs` does after a restore.

**Test.** None yet.
