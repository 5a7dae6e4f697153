# Cleared bytes stayed under a slow restore of other keys

A tester of near copies found it. 35 s after a Clear, 17 MiB of its bytes lay in slots that a restore at 1 MB/s had yet to reach.

**Cause.** Room counted as wiped once it was granted, and a restore is granted all its slots at once.

**Fix.** A want says how long its call may last. If the room's earlier bytes would lapse before then, the keeper wipes it first, and grants each slot as it is done. `near/keeper.h` now says who owns each byte.

Wiping every grant was the simpler rule, but costs every miss a pass over its bytes on one thread. Wiping late, under the filler, would make it read twice. The first version said nothing until the grant, so a rank that gave up on a paused keeper never heard from it again.

**Cost.** Nothing with the default timeout at a node that hears its leaders. Calls that may last over about 10 s, and clients of 0.6.0, wait for that pass when their room has just been evicted.

**Tests.** `Ownership` is a model of slow fillers, Removes and recalls. `KeeperTest.ACallThatEndsSoonWaitsForNoWipe` guards the cost.
