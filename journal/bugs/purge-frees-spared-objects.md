# A purge freed objects that were spared from their age

**Found by** a tester who attacked [the fix for a lone wrong clock](first-machine-sets-calendar.md).

**How it showed.** The calendar had skipped an hour. Another tenant was cleared while a node paused, and 91 of 100 objects of two minutes were freed under an age of 30.

**Cause.** A purge had its own copy of the rule for expiry. It knew nothing of skips, of a vote that was yet to be taken, or of a raise that etcd may have lost.

**Fix.** Its bound allows for skips, and is sent only if the leader's one rule says that the newest object below it has expired.

**Tests.** `PurgeTest.ItCoversWhatHasExpired` and the three after it.
