# Metadata servers that had all restarted missed no node

**How it showed.** After a power cut only three of six nodes returned, and `kvtarn status` reported no problem.

**Found by** a tester.

**Cause.** A server knew of a node only from its heartbeats, and from the other servers.

**Fix.** The servers keep a key in etcd for each node that they hear (`meta/node_register.h`). One that starts reads them, and after 1.5 s lists as absent those that it has
not heard of. A key is erased when its node is retired, or forgotten after an hour. The list is not in the pool's record, which every failover would have to carry.

**Tests.** `tests/bugs/status_forgets_nodes.py`, and `Restarts.ServersThatHaveAllRestartedMissANodeForAnHour`.

**Cost.** A key in etcd for each node. The hour begins again if every server restarts.
