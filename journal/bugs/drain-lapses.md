# A drain ended when its node had been away for an hour

**How it showed.** Such a node took Puts again when it returned, and stopping it as empty lost its single copies. The docs called it a limit.

**Found by** a reader of [the earlier fix](drain-forgotten.md).

**Cause.** An order ended when the servers forgot its node, which is what kept the pool's record small.

**Fix.** A drain outlasts that. The record is bounded by number: of the forgotten nodes, the 256 that were drained last keep their orders.

**Test.** `Orders.ADrainOutlastsTheHourForWhichItsNodeIsListed` and `Fleet.OfTooManyDrainsOfForgottenNodesTheOldestEnd`. No test on real processes waits for the hour.

**Cost.** The map may carry 256 more names. A new machine that takes such a name starts drained, as `status` shows, until `kvtarn drain --cancel`.
