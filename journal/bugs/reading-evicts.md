# Reading a full pool with SSDs evicted up to 15% of it

**How it showed.** In a rolling restart with no Puts.

**Found by** the fault suite.

**Cause.** A promotion is a swap, but the spare that it leaves on the SSD is under its reader's lease, so the demotion evicted another object.

**Fix.** [ssd-tier.md](../ssd-tier.md#reading-a-full-pool-evicted-from-it) has the design.

**Test.** `test_the_promotions_of_a_full_node_evict_nothing`.

**Cost.** Not measured by itself.
