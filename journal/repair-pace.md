# What paces a rack's repair

**Problem.** At 30 million objects a rack holds 3.75 million pieces, and repairing them would take nine minutes or more. The aim is 60 s. **It is still missed.**

**The guess** was the search: a shard's queue holds 4,096 jobs, and the next search waits. ae415a3 queued a whole rack at once, started 64 jobs in a step and not 16, and allowed
as many repairs as nodes. One server, at 2 million objects, then still repaired only 2,400 pieces a second (two runs, `check` build).

**The profile** showed another cause. In a full pool each piece looked for a node with room, and ranked 256 nodes twice to find none: about 190 µs. The fleet now knows the most room that
any node has (27a62d7). Starting a repair then took about 8 µs, and the same run repaired 4,400 a second on under half of a core. That was one run.

**The higher limits were taken out again.** With both changes (b25cfaf), three servers at 30 million objects and the full load repaired 462,000 pieces in 42 s, and over a hundredth of
the lookups failed meanwhile. Those servers have little time to spare, and each repair also brings a report, an eviction and a demotion. That the limits were to blame is an inference: the run has
not been repeated with the earlier ones.

**Loading 30 million objects from inventories** took 78 s, against an aim of 20. Nothing was changed. Its profile is flat, with a third in `Leadership::Commit`, on the one deciding thread. Asking more
nodes at once would not help that thread.
