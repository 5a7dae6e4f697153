# A superseded member of a run returned in a rebuild

**Found by** a review of what the docs call limits. A grouped key was put again while its run's node was away. After a later rebuild it gave its earlier bytes,
even with the younger object intact on a node that had yet to report. A plain key did not, because its earlier object is freed when its node returns.

**Cause.** Only the index knew that the member was dropped. Its run's replicas stay, with their whole list.

**Fix.** A member that is superseded or damaged gets a bar, whose cutoff is just after its run's birth. So it can bar no younger object. Nothing waits for its write to etcd,
and it takes only the places in a write that Removes leave. A flag in the log tells a successor to write the bars again. No stored format changes.

Bars stay until a Clear, so these are given only within an eighth of the room. Past that the run is freed, as a plain object would be.

| Option | Why it lost |
|---|---|
| Always drop the whole run | It loses the other members, which a returning node or a release makes readable. |
| Bars without a limit of their own | Puts under a hold could have Removes refused. |
| Note dropped members on the nodes | It changes two stored formats, and cannot reach a node that is away. |
| Have the Put wait for the bar | Puts would need etcd. |

**Cost.** A tenant can lose an eighth of its room for Removes. A failover with such bars unsaved writes all the shard's bars again.

**What remains.** If every copy of the shard is lost before etcd has the bar, the member can return. A plain object can too, if its FREE was lost with them.

**Tests.** `tests/bugs/superseded_member_returns.py`, and `SupersededMemberTest` for the failover and the limit.
