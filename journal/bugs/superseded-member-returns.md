# A superseded member of a run returned in a rebuild

**Found by** a review of what the docs call limits. A grouped key was put again while its run's node was away. After a later rebuild it gave its earlier bytes,
even with the younger object intact on a node that had yet to report. A plain key did not, because its earlier object is freed when its node returns.

**Cause.** Only the index knew that the member was dropped. Its run's replicas stay, with their whole list.

**Fix.** A member that is superseded or damaged gets a bar, whose cutoff is just after its run's birth. So it can bar no younger object. Nothing waits for its write to etcd,
and it takes only the places in a write that Removes leave. A flag in the log tells a successor to write the bars again. No stored format changes.

Bars stay until a Clear, so their room is bounded. At first the run was freed past that, which was [a bug](needless-bars-free-runs.md).

| Option | Why it lost |
|---|---|
| Always drop the whole run | It loses the other members, which a returning node or a release makes readable. |
| Bars without a limit of their own | Puts under a hold could have Removes refused. |
| Note dropped members on the nodes | It changes two stored formats, and cannot reach a node that is away. |
| Have the Put wait for the bar | Puts would need etcd. |

**Cost.** A failover with such bars unsaved writes all the shard's bars again.

**What remains.** If every copy of the shard is lost before etcd has the bar, the member can return. A plain object can too, if its FREE was lost with them.
`tests/bugs/unsaved_bar_revives_member.py` shows it, with etcd down, and is expected to fail. A member for whose bar there was no room returns in the same way.

Having the Put wait for the bar was considered again, and not built. In that test the Put is confirmed while the run is in no index, so there is no bar to wait for until its node returns.
Where the run is held or a fragment, waiting would break the promise that no Put fails for want of etcd.

**Tests.** `tests/bugs/superseded_member_returns.py`, and `SupersededMemberTest` for the failover and the limit.
