# A node's retirement can be missed

**How it shows.** `kvtarn retire NODE --dead` succeeds, and `kvtarn status` later calls the node absent again. That lasts until the node is forgotten, after an hour, or the command is repeated. There are two ways.

1. A metadata server was paused during the command.
2. The pool was rolled back to 0.2.0 during the command, and has been upgraded since.

**Found by** a tester of the operator's tools.

**Cause.** The command tells only the servers that are up, and [their news of it](retired-node-returns.md) binds only a server that has never heard the node. And release 0.2.0 does not erase the node from
[the list in etcd](status-forgets-nodes.md), which the new release then reads.

**Why it stayed open.** A server could believe its peers about any node that it does not hear. But that news has no date, so one that had missed the node's return could hide its next, real absence.
Likewise the list could be dropped after a rollback, but a node that had died meanwhile would then not be missed. Both would trade a false alarm for a missing one, so neither was tried.

**Fix.** A retirement is [an order in etcd](../orders.md), which has a date. Rolling back to 0.2.0 is gone.

**Tests.** `tests/bugs/paused_meta_misses_retirement.py`, and `Orders.AServerThatWasPausedLearnsOfARetirement` in the simulator.
