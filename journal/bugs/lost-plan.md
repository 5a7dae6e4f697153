# A lost order for a fan-out copy made restores time out

**How it showed.** A node had just lost its way to one metadata server. Two readers on its server then waited a second for each piece in turn, though every holder was well.

**Cause.** The leader sent each plan to the node once in two seconds, and the node kept a read waiting for a plan that it lacked.

**Fix.** [The reader carries the plan](../plans-in-answers.md), so a read never waits for one.

**Test.** `Parity.CrowdIsRelayedByNodesThatHearNothingFromTheLeader`.
