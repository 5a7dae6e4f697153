# A drained node took Puts again after a restart

**How it showed.** `kvtarn drain` said that a node was empty and could be stopped. It crashed, was started again, and took single copies, which stopping it then lost.

**Found by** a tester of [the earlier fix](drain-after-crash.md).

**Cause.** Only the node's process knew of the drain, and the metadata servers believed each heartbeat.

**Fix.** A process that has had no order says that it does not know. A server that knows of a drain then keeps it in force from that very heartbeat, and tells the node.
The servers note drains in [their list of nodes](status-forgets-nodes.md) in etcd, within a heartbeat or so, and thus keep them through a power cut. A file on the node was not
used, since a node may have no disk.

**Tests.** `tests/bugs/drain_forgotten.py`, and `Restarts.ADrainOutlivesItsNodeAndEveryServerUntilItIsCancelled`, which catches the deliberate bug `drain_forgotten`. The
operators of the simulator and the fault suite now cancel the drain of a node that they put back to work.

**Cost.** A restart no longer ends a drain, so it has to be cancelled. It is still forgotten once the node has been away for an hour, or if the node or its servers have release 0.2.0.
