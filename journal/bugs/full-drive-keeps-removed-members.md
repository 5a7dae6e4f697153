# A full file system kept removed members of runs

**Found by** a tester of erasure, who attacked [an earlier fix](removed-member-not-erased.md).

**How it showed.** Another program filled a drive's file system. Up to 4 of 800 removed members were still in the files after 40 s.

**Cause.** A run's row is replaced before a member's sectors are zeroed. The new row was a few bytes longer, and a page of the catalogue that then split needed room.

**Fix.** A run's row is padded to the most that it can grow to.

**Cost.** Up to 34 bytes in a run's row, and about 18 for one of 16 members.

**Left open.** Rows of earlier releases have no padding, so they grow once. `ssd_unwiped_bytes` does not count members that wait.

**Test.** `Catalogue.ARunsRowDoesNotGrowAsItsMembersAreErased`.
