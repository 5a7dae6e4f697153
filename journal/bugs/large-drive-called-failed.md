# A sound drive was given up while it was being allocated

**Found by** a tester of metadata and redundancy.

**How it showed.** Allocating 30 TB of ext4 took 74 s. After 30 s the node logged "SSD has failed", and 36 of 50 single copies missed.

**Cause.** Only the catalogue counted as progress in opening a drive.

**Fix.** Each segment that is opened, allocated or deleted counts too.

**Test.** `SegmentsTest.EachFileThatIsMadeOrDeletedCountsAsProgress`.
