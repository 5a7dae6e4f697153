# A drive of release 0.2.0 that was put back brought removed objects back

**How it showed.** A drive was taken out of a node of 0.2.0, ten of its keys were removed, and then 4,400 others. When it was put back, all ten could be read.

**Found by** a tester of [the fix for upgrades](bug-upgrade-after-removes.md).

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

**What is left, and open.** A node of 0.2.0 notes nothing of a Remove on a drive that lacks the key, and tells nobody which drives it has. So take two nodes of 0.2.0 that have both answered every Remove,
and let one have had its drive out meanwhile. If both are upgraded while the index is lost, their drives, etcd and all that they say can be alike, but for keys that nobody remembers. Either
one loses what it holds, or the other brings objects back. The pool keeps the objects. It does so for any node, until the horizon moves with no server of 0.2.0 about, unless one of the signs above speaks against it.
A node that still runs 0.2.0 marks nothing, and is trusted as before.

**Two losses that this fix causes, also open.** A third tester found them. The fix stays because what it prevents is a wrong answer, and these are misses.

- A drive that does not open at its node's first start in the new release does not count as undated. Once mended it is taken for a stray, and lost 60 of 60 objects.
  To try: such a drive keeps the heartbeat `undated`, and the memory's image says so.
- A pool's only metadata server does not know of a node of 0.2.0 that was down at its own upgrade. So it forgets Removes after 4,096 and not 16,384, and that node lost all that it held.
  To try: keep 16,384 for an hour after a rebuild that follows a server of 0.2.0.

**Tests.** `tests/upgrade/test_horizons.py`, where the open cases are expected to fail, and the scenarios `Remove.*Undated*`. The deliberate bugs are `undated_drive_trusted` and `dated_before_refusals`.

**Cost.** Three fields of protocol 5, and two in etcd. The open case lasts for as long as a node is undated. Only in a shard that has forgotten Removes, an upgraded node can lose the older objects
that no index lists, if its rollback and its second upgrade in a power cut both fall within one failure of etcd.
