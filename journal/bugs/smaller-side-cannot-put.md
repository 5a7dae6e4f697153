# After a split of the nodes, the smaller side could store nothing

**Found by** a tester of [the standing of replicas](../standing.md). No release had it.

**How it showed.** Four of ten nodes and a client lost the other six. The four were called stuck, and every Put of that client was refused.

**Cause.** Any minority fails most of its trials, and a stuck node got no Put, whoever the writer was.

**Fix.** Stuck nodes are a last resort for a writer that says that it cannot reach others, and has no layout without them.

**Cost.** If they are truly stuck, such a writer waits for them before it is refused.

**Test.** `LeaderStandingTest.StuckNodesTakeThePutsOfAWriterThatHasLostTheOthers`.
