# A drain made the gate's yes false while it was reserved

**Found by** a tester of metadata and redundancy. With two parities, a drain put third pieces into a rack that had just got a yes. It was killed 5 s later, and 2 of 16 objects were lost.

**Cause.** Leaders relied on the gate to say no during a drain that lacks racks. The gate's test for that counted racks as if there were one parity. And no test could cover a drain that begins
after the yes, or objects with more parities than the pool's default.

**Fix.** The leader keeps a draining replica for as long as the object would otherwise need a node that is on leave (`Drains::WouldBreakAYes`). The gate leaves word before it looks, so either it sees the
exposed object or the leader sees the leave. A server keeps leaves only in memory, so for its first ten seconds it assumes one. The gate's own test now counts places for the default shape, since
`kvtarn status` and `--no-reserve` leave no word.

**Two wrong tries.** The first rule also held the pieces of an object that had too few already, which a scenario caught. The second was checked only once the successors had answered, so the leader asked them
again and again: seed 997 found a node that never slept.

**Tests.** `DrainAfterAYes.*`, with the mutant `drain_ignores_leave`, and `Restarts.WithTwoParitiesTheGateSaysNoToARackWhileADrainLacksPlaces`.

**Cost.** Only a drain that crowds a rack waits: up to 11.5 s after a yes for that rack, and 10 s after a metadata server's start.
