# A node's overhead at times passes its bound (open)

**How it showed.** A node that donates 32 MiB, with 125,000 tiny objects and every buffer used, peaked 37 KiB above its bound of 3% and 128 MiB.

**Found by** a full run of the tests, once. Three more runs stayed within the bound, each by less than 1 MiB.

**Cause.** The overhead lies right at the bound, so chance decides. What uses the last few MiB is not known, and no fix was tried.

**Test.** `test_memory_stays_bounded_with_more_tiny_objects_than_the_node_can_list`. Its bound is unchanged, and is expected to fail at times. An excess of 16 MiB still fails the suite.
