# Trials that passed late never ended

Fixed in 0.6.0.

**How we knew.** `SharedUplink.ADrainGivesWayToRestoresAndStillEnds` passed on two branches, and failed on their merge. Restores at 0.6 of an uplink waited 2 s, and some timed out.

**A wrong guess.** The merge had widened a drain's window from 6 to 12. But with windows of 2, 3, 4, 6, 8 and 12 the waits were all alike, and 2 and 12 failed. The copies took only a tenth of the uplink.

**Cause.** Bytes counted by sender and receiver showed half of the uplink going from node to node, both ways. That was the trials' samples. A trial is repeated after 350 ms, or eight times its lag.
Behind a queue that payload meets and the first small packets do not, each passed just after the next had begun. So the latest had never passed, and each node went on making two a second, which kept the queue there.

**Fix.** A late pass doubles the time that the present trial is given, up to 4 s. A pass in time resets that, so a node that breaks is found as soon as before. The scenario is unchanged, and its median wait is now 0.23 s.

**Not known.** Whether this fed [the collapse of 1,808 nodes](../sixteen-racks-again.md), whose links were slow beside a sample of 64 KiB.

**Test.** `TrialsTest.ThoseThatEachPassASecondLateDoNotKeepComing`: 143 trials in a minute without the fix, and at most 24 with it.

A second reader saw that the gate's request did not shorten the longer wait, so it could say a needless no for up to 4 s. A trial that someone has asked for is now repeated after the usual 350 ms.
