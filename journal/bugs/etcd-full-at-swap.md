# A failover that a full etcd refused left its shards down

**How it showed.** etcd was filled to the brim, and a metadata server was paused for a moment. After it woke, its shards stayed out of reach
until etcd had room.

**Found by** a tester of [the earlier fix](etcd-full.md).

**Cause.** Backups resign before they propose a failover, and stay so until the swap is decided (R9). Only a later record could decide it, and a
full etcd writes none.

**Fix.** A refusal decides the swap too, if all of these hold:

- Every attempt of the call was refused for lack of space, or never connected. One that timed out might still land.
- The server has no earlier swap in doubt.
- A fresh read shows the old record. etcd gives the same error for a write that it applied and only then found too large. The usual read through
  its log is refused as well, so this one deletes a key that never exists, and then requires an ordinary read to have reached that revision.

The backups then take batches again, as after a swap that lost to another.

A swap that times out, with etcd full from then on, is still like one during which etcd died. Those shards wait for etcd.

**The same at a handover.** A leader stops before it names its successor, and used to stay stopped if that swap was refused, or was never sent because etcd had
gone meanwhile. Now it calls the handover off whenever etcd can take no swap and none of its own is undecided. It goes on in the same epoch, from its own copy, as a successor
would. That is safe because object ids follow the server's clock, and session ids and cutoffs are in the log, so none is used twice.

**Tests.** `Failover.ShardsGoOnWithTheirOldLeaderIfAFullEtcdRefusesTheSwap`, `Failover.ARefusalDoesNotDecideAnEarlierSwapThatTimedOut`, and
`tests/bugs/etcd_full_at_swap.py`. For the handover: `Failover.ALeaderKeepsAShardWhoseHandoverAFullEtcdRefuses`,
`Failover.ALeaderStaysStoppedWhileItsHandoverMayStillLand`, and the scenario `Handover.ItIsCalledOffIfEtcdGoesMeanwhile`.

**Cost.** Two more requests to etcd after a refusal.
