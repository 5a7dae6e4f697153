# A roll of a full pool evicted 1.8% of it

**How it showed.** The fault suite's `rolled` pool once lost 12 MB of 712 in a roll, where 1% is allowed. They went in two bursts, each
just after a rack had stopped, which is when the suite reads every object back. Six short runs did not repeat it.

**The cause.** Reading promotes replicas from SSD, and others are demoted in their place. [The earlier fix](../ssd-tier.md#reading-a-full-pool-evicted-from-it)
made a demotion wait for the room that the promotion leaves. But it took the two to be of one size. To restore its headroom, a node demotes its coldest
replica, which may be as much as 4 MiB larger than what is lacking, and a full drive keeps only 128 to 256 KiB free. So the drive evicted the difference, mostly
in pieces, and each piece took an object of four times its size. One whole copy of 3 MiB thus costs up to 12 MB. A Put of 4 KiB could set off the same. The absent rack
matters only in that readers turn to parity, which is then promoted too.

That first run's evidence is gone, so this is the likely cause of it and not a proven one. A later run of the unchanged code lost 3.9 MB in one burst, 1.6 s into the roll.

**The fix** (`node/ssd/inflow.h`). A node with an SSD evicts ahead of need only while new replicas come in, and for a second after. At other times it demotes
only what a drive has room for, and promotions take at most half of the headroom. Replicas under 64 KiB count once they add up to 1 MiB.

**The test.** `test_a_large_replica_that_promotions_push_out_of_memory_evicts_nothing` makes a replica of 3 MiB the next to leave memory, and then only reads. Before,
one node lost 5 objects with one drive and 11 with two. Now it loses none. Five runs of `rolled` since, with fresh seeds, each evicted under 1 MB in the roll.

**The cost.** A full node that gets no Puts may have only half of its headroom when the next comes. If it is tiny, it may stop promoting until then. The effect on speed was not measured.
