# Repair read from a slow node that it could do without

**Found by** a tester of the clients.

**How it showed.** With two parities and one link at 4 Mbit/s, over 40 of 73 objects still lacked a piece 45 s after a death.

**Cause.** The choice of sources did not know of slow nodes, and always spared the last parity.

**Fix.** Sources are ranked by [one standing](../standing.md). A node counts as a slow source for 64 s after its mark has lapsed. The first attempt spared a busy source instead, and left 47 objects short: a node is busy only with over twenty rebuilds, which had by then taken every target's places.

**Cost.** A rebuild from the second parity can take two passes.

**Test.** `LeaderStandingTest.ARepairDoesWithoutASlowSource`, and the mutant `slow_source_as_good`.
