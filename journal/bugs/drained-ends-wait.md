# A node that had been drained and stopped made the next roll evict a full pool

**How it showed.** A tester of the operator's tools drained a node, stopped it, and restarted the metadata servers and then three racks, each at the gate's yes. A full pool lost 17 to 19% of its objects.

**The cause.** Only heartbeats said that a node was draining. A new metadata server found the node's empty session, and took it for an absent holder in another rack. That ends the wait for a
restart, so each rack was repaired, and repairs evict. `status` also called the node absent for an hour.

**The fix.** The metadata servers already tell each other of nodes that are restarting or lost. They now tell of drained ones too. `kvtarn drain` also waits until every server has had a heartbeat that says "empty".

**The test.** `tests/bugs/drained_ends_wait.py`.

**The cost.** One more field in that advice, which is sent for an hour after a drained node has left. A server of 0.2.0 gives none.
