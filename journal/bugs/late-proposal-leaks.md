# A late repeat of a proposal leaked its replica's space

**How it showed.** In the simulator, whose check for it was then [taken out](../who-owns-space-and-leases.md). A node kept a replica that no index listed, and that no Clear could reach, until it was next short of room.

**Found by** the simulator. The outside review of 3cd7f4d asked for the check again.

**Cause.** A replica that its own node had proposed left the index without a tombstone, since the node would ask until it had an answer. But the node may have had its answer: the proposal was
declined, and a repeat of it arrives later and is granted. If that FREE is lost, nobody asks again.

**Fix.** That replica gets a tombstone like any other, so FREE is repeated, by this leader or the next, until the node confirms it with a heartbeat.

| Way that lost | Why |
|---|---|
| Mark repeats, and keep tombstones only for those | It may be the first request that is late. |
| Repeat the FREE from the leader's memory | A failover loses it. |
| Number the proposals, and have each verdict name one | Exact, but it changes the protocol, and does nothing for a node of release 0.2.0. |

**Tests.** `Reclaim.ProposalThatWasDeclinedArrivesAgainAndItsFreeIsLost`, with the deliberate bug `proposed_free_not_repeated`. Every seed and every scenario now requires, once the faults are over, that each replica that a node holds is listed.
That needs no Clear, so the checks after it still meet full nodes.

**Cost.** Two more small entries in the log for each eviction or demotion, and one more item in a heartbeat.
With `kvtarn bench meta` at 1,000 and 3,000 Puts a second, in six pairs of runs, the busiest server took from 6% less to 30% more processor time. The load average was
about 150, so that settles nothing. It has not been measured on a quiet machine.
