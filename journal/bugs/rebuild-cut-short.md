# A rebuild ended while its leader was paused

After a pause of its leader, saved keys missed, and 119 second Puts were told `stored`. It was found by the outside review of 3cd7f4d.

**Cause.** The grace period was a deadline on the clock, which only a running leader pushed back. A failover that took long, or rounds that were stuck, did the same.

**Fix.** The period is an amount of listening, and ends by an entry in the log (`meta/leader/nodes/rebuild.h`). A successor goes on with what was left.

A server that has just started does not know of nodes that it has never heard. Telling it would take a list of the nodes in etcd, which was not tried.

**Tests.** `tests/bugs/rebuild_cut_short.py`, `LateNodeTest`, and the deliberate bug `rebuild_ends_by_the_clock`.

**Cost.** Four log entries a second for each shard
that is being rebuilt. Release 0.2.0 logs no end, so its heir repeats the period.
