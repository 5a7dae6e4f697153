# A Remove could free a replica that was under a lease

**How it showed.** The simulator's seed 253381596506634 broke the leader's own check that it never says FREE under a lease. It was not seen on real processes.

**Found by** the simulator, on fresh seeds.

**Cause.** A node restarted in mid-demotion, and its inventory listed the new replica on SSD while the demotion's ticket was still alive. A Remove then
condemned that replica as the ticket's, without the lease of its record.

**Fix.** A replica that the record lists goes with the record, and so with its lease.

**Test.** `ARemoveKeepsTheLeaseOfADemotionThatAnInventoryHasListed`.

**Cost.** None.
