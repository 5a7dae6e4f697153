# A restore crossed the link twice when another tenant wanted its share

A tester of near copies found it. A restore that needed 3.1 s of its 5 timed out, after 318 MB had been sent for its 200.

**Cause.** After 250 ms the node freed the pages under pinned slots, whoever wanted them, and did not tell their filler.

**Fix.** The keeper decides what the node may free. It asks fillers to leave the slots that they have not begun. It gives up the others after 250 ms only if Puts wait for the node's memory, and otherwise after 10 s.

**Left.** A chunk that is landing at that moment is still read again. The alternative is to let one client stall the node's Puts.

**Tests.** `Near.ARecallThatCanWaitMakesNobodyReadTwice`, `Near.AFillerLeavesARecalledSlotThatItHasNotBegun` and `Ownership`. The simulator's keepers now free pages as a node does.
