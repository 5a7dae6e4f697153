# Removed ages of single namespaces filled the record

**Found by** a tester of [the fix for raised ages](raised-age-revives-expired.md), which caused it. Each of a series of namespaces got an age, which was removed, and was then cleared. Round 465 was refused for want of room, and so was a new quota.

**Cause.** Only a Clear of a prefix gave a removed age's room back. A Clear of one name is kept in another table.

**Fix.** Both count.

**Test.** `QuotaChangesTest.ARemovedAgeKeepsItsRoomUntilItsNamespaceIsCleared`.
