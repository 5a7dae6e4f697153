# A restore outlived its deadline when a chunk failed in the same turn

Seed 9100053011 showed it, in a campaign of 60,000. At its deadline a restore first goes through its agenda, so that chunks behind a gap stop for the gap's reason.
That took those chunks off the agenda without cancelling their transfers. The call then ended only when they did, or after 1.5 s of silence.

The transfers are now reviewed there too. `RestoreCallTest.AChunkThatFailsAtTheDeadlineStopsTheTransfersBehindIt` failed before the change.
