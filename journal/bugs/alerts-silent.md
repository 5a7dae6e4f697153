# No alert fired with every node gone

After a power cut the metadata servers returned and the nodes did not. Every read missed, and no shipped alert fired. Found by the outside review of 3cd7f4d.

**Cause.** `KvtarnManyNodesAbsent` divided the nodes that are up by those that a metadata server has heard of, which after a restart are the same.

**Fix.** It also fires when no node is up, and when fewer than nine tenths of the nodes that Prometheus is told to scrape are up or drained.
This does not change what `kvtarn status` says.

**Test.** `tests/bugs/one alerts_silent`, also with `half`, and a case in `tests/monitoring/alerts_test.yml`.

**Cost.** Retired nodes that are left among Prometheus's targets count as absent after an hour.
