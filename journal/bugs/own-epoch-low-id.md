# An id below a leader's own was first taken for lost history, and then overlooked

**How it showed.** `tests/bugs/full_ssd_never_attaches.py` failed: its node never attached, and the pool said that etcd was behind. It also waited in vain for a count in the log line `SSD is open`.

**Found by** that test, and then by a review of the first fix.

**Cause.** The line counted the catalogue's two rows of horizons as replicas. And the test made up objects of the epoch that the pool's leader still held. Such an object, if that leader cannot have
issued its id, [shows that etcd has lost history](put-while-etcd-behind.md). The check was for an id above the last one issued, which is zero until there is one. So a low id counted
only until the server's first ticket.

**A first fix** let every id below the server's range pass, since such an object is older than all that the leader will issue. But it still proves that etcd is behind, and may be the only sign of
later epochs on nodes that are away. Ids start at random, so half of such pools would have confirmed Puts that lose to earlier objects after the recovery.

**Fix.** Any id outside the server's range shows lost history. The test's objects, which no pool could have had, are now of an earlier epoch. The log line counts only replicas.

**Tests.** `LeaderTest.SoDoesOneWhoseIdIsBelowAllThatThisLeaderCanIssue`, the test after it, and `FileDisk.ItsLogLineCountsOnlyReplicas`.

**Cost.** None, unless etcd is behind. Then the pool waits for `kvtarn recover`, where it would have gone on in half the cases.
