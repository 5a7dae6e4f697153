# A drive of release 0.2.0 that was put back brought removed objects back

**How it showed.** A drive was taken out of a node of 0.2.0, ten of its keys were removed, and then 4,400 others. When it was put back, all ten could be read.

**Found by** a tester of [the fix for upgrades](upgrade-after-removes.md).

**Cause.** Release 0.2.0 notes no horizon, so its drives and memory are *undated*. They were taken on trust, or an upgrade would have lost all that they held.

**Fix.** The node marks each undated replica from before the horizon in its inventory, and the leader judges it.

- If the index lists the object, no Remove has taken it, and the replica is adopted. That is all that an ordinary upgrade needs.
- Any other is refused, unless the node may have run 0.2.0 since the horizon last moved. That saves an upgrade that comes with a rebuild, or takes so long that the node is given up.
- The node has not, if its kept memory has a horizon, or the server has heard it say that its memory and all its drives have theirs.
- Nor has it, if the horizon has moved since the server last heard it run 0.2.0.
- And the log and etcd say whether any part of the pool has run 0.2.0 since the horizon moved. Leaders write there when they hear such a node. A metadata server of 0.2.0 gives
  itself away, because it erases a field of the pool's record whenever it writes that.
- A drive gets its horizons only once all that was refused has left its catalogue. If anything was, the node asks about each marked replica, 1,280 a second.

A lead of the same tester was real too. An upgraded node noted the start of its leader's epoch, which is past Removes that it had yet to obey. If it crashed just then, and stayed away until
those were forgotten, their objects came back. It now notes the leader's horizon. Only under a leader of 0.2.0, which has none, does it still note the epoch.

**The first version of this fix lost saved data in an ordinary upgrade**, as another tester found. A server took a node's upgrade for over as soon as the node had attached. But the node is still
undated while it asks about its replicas, which one Remove during its restart brings about, and for as long as a drive is full. A rebuild in that time, or being given up, cost it all its older
objects. Its heartbeat now says whether it is undated, and the upgrade is over only when it is not. For the same reason, nothing that was dated beside a full drive may speak against that drive:
another drive no longer counts as a sign, and a memory that began empty is dated last, like one that was kept.

| Way that lost | Why |
|---|---|
| Trust a drive only if the whole node comes from 0.2.0 | A node with one drive and no kept memory always seems to, and that is how a drive is put back. |
| Trust only what the index lists | After a rollback, an upgrade of the whole pool at once would lose everything. |
| Date a drive by its youngest object, or by its files' times | A drive that was in use all along may have had no write for as long as any other. |

**What was left.** A node of 0.2.0 notes nothing of a Remove on a drive that lacks the key, and tells nobody which drives it has. So take two nodes of 0.2.0 that have both answered every Remove,
and let one have had its drive out meanwhile. If both are upgraded while the index is lost, their drives, etcd and all that they say can be alike, but for keys that nobody remembers. Either
one loses what it holds, or the other brings objects back. The pool keeps the objects. It does so for any node, until the horizon moves with no server of 0.2.0 about, unless one of the signs above speaks against it.
A node that still runs 0.2.0 marks nothing, and is trusted as before.

**Three losses that this fix causes.** A third tester found the first two. The fix stays because what it prevents is a wrong answer, and these are misses. For the same reason, no cure
may bring back a removed object that stays away without it.

*A drive that does not open at its node's first start in the new release* was later taken for a stray, and lost 60 of 60 objects. That is mended, unless the shard changes leader meanwhile.
When a leader drops an SSD's replica as lost, and its node ran 0.2.0 within the hour, it notes the object. Until the horizon moves it takes a noted object as it would a listed one: no Remove had taken
it then, and any later one still has its bar. A drive of the new release is kept for just as long. The notes are in that leader's memory alone: about 20 bytes each, and at most 2^20 in a shard.

- To count such a drive's node as still undated would also survive a change of leader. But it would trust a drive that had already failed under 0.2.0, and missed Removes that are forgotten.
  Only the index tells the two apart, so after a rebuild nothing does. For a failover the notes could go in the log. That has not been tried.

*A node that is down while a pool's only metadata server is upgraded* is unknown to the new server. So that forgets Removes after 4,096 and not 16,384, and the node lost all that it held.
So is the same loss [with three servers](upgrade-forgets-down-node.md), if the node had been given up before the upgrade.

- To keep 16,384 for an hour would save its objects. But 0.2.0 may have confirmed a Remove of them while the node was down, and kept that in the server's memory alone. The drives and etcd are then the same as
  if it had not, so whatever keeps the objects in one case brings them back in the other. The test has both cases. Before the 4,096th Remove the pool does keep them in both, as 0.2.0 would.

*A node that is rolled back, and upgraded again in a power cut, all within one failure of etcd,* loses its older objects.

- The servers hear the node run 0.2.0, and have nowhere lasting to write that. Afterwards etcd and the drive are as if an old drive had been put back in the power cut, and that must be refused.
  The servers could only keep a node of 0.2.0 from joining while etcd is down, since it erases its horizons as it joins. That would make a rollback fail when the pool is already in trouble.

**None of this is open any more.** The mechanism above was [replaced](../keeping-every-bar.md): no Remove is forgotten now, so no horizon moves, and a replica in doubt is withheld and never freed for that.
A node that was down or given up during the upgrade keeps all that it held, and `kvtarn release NODE` serves it. `test_it_waits_for_release` in `tests/formats/test_absent_drives.py` shows that on a pool that 0.2.0 wrote.
The loss after a rollback needed a node of 0.2.0 in an upgraded pool, which refuses its protocol. The drive that missed a Remove is [a proved limit](../limits-on-removed-objects.md#a-drive-of-020-that-missed-a-remove).

**Tests, at the time.** `tests/upgrade/test_horizons.py`, where the open cases are expected to fail, and the scenarios `Remove.*Undated*`. The deliberate bugs are `undated_drive_trusted` and `dated_before_refusals`.

**Cost.** Three fields of protocol 5, and two in etcd. The open case lasts for as long as a node is undated.
