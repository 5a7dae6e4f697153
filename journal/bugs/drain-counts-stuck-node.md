# A drain waited for a stuck node to take its replicas

**Found by** a tester of the core.

**How it showed.** With one of six nodes stuck, another's drain timed out, though every object could be read without it.

**Cause.** The count of nodes that stay included one that placement never chooses.

**Fix.** By [one standing](../standing.md), a node that has been stuck for a grace period is no place to go.

**Cost.** None known.

**Test.** `LeaderStandingTest.ADrainDoesNotWaitForANodeThatHasLongBeenStuck`, and the mutant `drain_waits_for_stuck_node`.
