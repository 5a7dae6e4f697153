# A node's overhead passed its bound (open for nodes under 45 MB)

**How it showed.** A node that donates 32 MiB, with as many tiny objects as it can list and every buffer used, peaked at 137 MiB above that. The bound is 3% and 128 MiB.
Before memory was lent to records, it had been within 1 MiB of the bound, and once 37 KiB over.

**Cause.** Its mappings showed 22 MiB of program, 48 to 56 of buffers, and 64 of heap for 180,000 records. Three things were wrong:

1. A record takes up to 372 bytes, and was reckoned at 320.
2. The memory tier lent its pages only 2 MiB at a time. Writers of tiny objects never left so much free, so it lent nothing.
3. A granule of so small a node is half a page. With the first two mended, 10 MiB of scattered granules gave back 1.6, and the peak was still 131 to 133.

**Fix.** A record counts as 384 bytes, the loan is gathered bit by bit, and it takes only whole pages. So a node lists a sixth fewer records.

**Still open.** A node whose granule is under a page lends nothing. Held to 104,000 records it peaked at 124 MiB, but evicted objects that 0.3.0 had room for, as `restarts_fill_disk` showed.
Lending only its whole free pages (08d6731) kept them, and peaked at 139. Keeping objects matters more, so such a node lists as many as it did in 0.3.0, and its test is still expected to fail.
The granule still goes by 320, or the memory that an earlier release kept might not fit.

**Not examined.** khugepaged may in time fill in a loan that is scattered over many huge pages.

**Tests.** `test_memory_stays_bounded_with_more_tiny_objects_than_the_node_can_list`, and `ReplicaTable.ALoanIsGatheredFromMemoryThatIsNeverFarFromFull`.
