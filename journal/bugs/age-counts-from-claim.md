# A Put's wait was added to its greatest age

**Found by** a tester of the core, and by two others. Under an age of 3 s, a key was read 13 s after its long publish began, and 7 s after a Put that waited for a paused server.

**Cause.** The date in an id is that of the granted claim. The manual counts from the start of the Put.

**Fix.** The writer adds to its object how long it had waited when the ticket arrived, as it adds the checksum. Nodes store that with the replica.

| Option | Why it lost |
|---|---|
| Date the id earlier | Ids also order Puts and Removes. |
| Let the claim say how long it has waited | It cannot count its own time in a paused server's socket. It is sent all the same, so that a Put which is too late is refused before it sends bytes. |
| Put the wait in the id's bits for the shard | Two servers could then issue one id. |

**Cost.** Four bytes for each record of an index, beside its row. An object expires early by its ticket's way back, which no clock can tell from the claim's way there.
Seven of 6,000 seeds showed that, by up to 0.13 s, so the simulator allows each object that time. A client of 0.6.0 states no wait, so its objects count from their claim.

**Test.** `MaxAge.ItCountsFromTheStartOfAPutThatWaitedAlsoAfterARebuild`. The simulator's check `age` now counts from the Put.
