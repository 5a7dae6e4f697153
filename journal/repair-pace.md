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

## With lanes

**Neither aim has been shown, since [no run at 30 million objects ended](lanes.md#mistakes).** Each lane now does a step of chores in the same turn. With that time to spare, 1bb1b72 brought the higher limits back, and changed two more things:

- A step tries jobs beyond the first sixteen, which may all be of one prompt and wait for the same nodes.
- A search during which repairs were made is not followed by the long rest. A rack's nodes are given up in different ticks, so the first search misses some of their pieces.

An overwhelmed server keeps to the old 256 repairs at a time. On five shared cores, with 400 nodes, 2 million objects and a fortieth of the load, a rack's 247,000 pieces were repaired 21 s after it was given up. bc46533 had made
239,000 after 23 s. That is one run each, and too small a loss to fill the old queue, so it shows little.

**A list of records for each node was not built.** It would add at least 20 bytes to each object. Walking a server's 10 million records twice takes about a second, by calculation, of the minute that is allowed.

**In a rebuild** the server's own thread had as much work as its two lanes together: sending, receiving, copying and checking the log, and parsing pages. Four of each five entries repeated a whole record to add one replica, so those now
take 38 bytes and not about 130. That was not measured by itself. With it, 3 million objects loaded in 11.6 s with one lane and 9.6 s with four, of which 3.8 s is what 1,800 nearly empty nodes take. That suggested about a minute for 30 million, and it took 73 and 77 s: no better than with one thread.
