# Asking etcd whether it was restored, and fencing by address

[docs/restores.md](../docs/restores.md) says how it works now. All of it shipped in 0.6.0.

## The problem

A confirmed Remove was undone in two ways, both shown on real processes at 4660a828.

- `namesake_splits_pool`: three servers were cut off, and a newcomer took one's name on another address. After 3 s of silence that counted as a fence. A Remove was confirmed after 19 s, and the other side went on serving the key.
- `silent_restore_has_no_witness`: a snapshot was restored without `kvtarn recover`, and nothing that ran knew of the loss.

The status could also say falsely that [all was given back](bugs/all-given-back-too-soon.md), after three rounds of repairs to that claim.

## The options

| Option | Verdict |
|---|---|
| Five named nodes countersign each Remove, and a real loss voids everything older | Modelled, not built. It empties the cache after nearly any restore, and three dead nodes close a sound pool. |
| The same, voiding only what is in doubt | Modelled, not built. It adds code, and one search undid a Remove. |
| Hold after every cold start | Every power cut would need an operator. |
| Compare etcd's cluster id or Raft term | A restore with the same flags can give the same of both. |
| Compare the Raft index alone | Every write raises it, so a restored etcd soon passes the bound. The slack grows only by entries that write nothing. |
| **Gauge the slack, wait for half of the notebooks, fence by address, and claim nothing** | Chosen. A Remove still waits for no node. |

## The model

`spec/fences.pml` passes in 586,725 states, and fails without each of its ten safeguards. It was written beside the code, and before any of that had run.
No counterexample overturned a rule. These narrowed or completed them:

| Counterexample | What follows |
|---|---|
| `SAME_RECORD`: a server gauges, another stores a later bound, and the first compares with that | A false hold. The slack is compared only with the record that came in the same call. |
| `NEW_BOUND`: the old bound stays after the hold | Every later era holds again. A hold voids the bound, whoever begins it. |
| `FENCE_OUTLASTS`: the operator releases while a server is cut off | It would serve a key that is removed later. So the wait is a list of its own, which a release leaves. |
| `-DBUSY_ETCD`: entries that write nothing fill the restored log before any server looks | A limit. It takes as many as the old log had when the bound was noted, plus the revisions from then to the backup. |
| `-DLATE_JOINER`: a server of the lost history is not in the backup | A limit. Nothing names it, so nothing can wait for it. |
| `-DOLDER_DISKS` | The limit below. |

The first rule allowed only a restart or `retire --dead` as a fence. After a restore that would have stopped Removes until every sound server had been restarted.
The model also passes if a server strikes itself off when it follows the restored record, or finds etcd behind. So it does.

## The gauge

A status gives a revision, a committed index and an applied index, but not of one moment. So two statuses of one member are used. The first's applied index less the second's revision
is a lower bound, and the second's committed index less the first's revision is an upper bound. The first must have reached the revision at which the record was read. That leaves out a member that lags.
A read through the log would do that too, but would itself add to the slack.

`busy_etcd_holds_for_nothing 5` has three members, six writers and three metadata servers. Five times over, it pauses etcd's leader, kills it, kills all three, and replaces a member.

| etcd | Entries | Raft terms | False holds | The final restore |
|---|--:|--:|--:|---|
| 3.4.23, Debian's | 41,265 | 23 | 0 | Held |
| 3.4.16, conda-forge's | 28,354 | 29 | 0 | Held |

The wheel carries Debian's program. 3.5 and later were **not tried**: conda-forge had none here, and the Go module proxy was out of reach. The argument uses only Raft and the three fields of the status.

**A miss that the simulator found.** Seed 70218 of the restored runs, one of 3,900, undid a Remove. It restored a second snapshot 18 s after the first, so the slack fell by only a few.
The simulated gauge put each bound up to eight away, and that hid the fall. Its jitter was wrong in one way: it came from no entries, so it lowered the stored bound without the revisions that make up for that.
But real writes during the gauge raise the upper bound just so, and a tighter bound would cause false holds. This is `-DBUSY_ETCD` again, and docs/restores.md states it.
The simulator's jitter now comes from puts in the log, and there are none between a restore and its first swap.

Seed 71924 restored older disks that no witness showed, and so brought back a drain that had been cancelled. That is the first limit below. The simulated operator now cancels it again, if there is no hold.

## The limits, and their proofs

**Older copies of all etcd's disks.** Take two histories that agree until a moment T, when the node that holds a key has stopped. In the first, the power fails at T.
In the second, etcd's disks are copied at T, a Remove is confirmed, the servers die, and the copies are put back. A Remove waits for no node, and a metadata server has no disk.
So every disk that is then in reach has the same bytes in both. The pool must serve the key in the first without an operator, and so serves it in the second.
Only a write elsewhere before each confirmation would tell them apart. `older_disks_have_no_witness` is expected to fail.

**A release without repeating.** If the one server that wrote a Remove died with etcd, no store has its key. That history differs from one in which another key was removed only in what was lost.
A release must then serve both keys, or neither.

**Unlisted servers.** Two servers join after the backup, come to hold a shard alone, and are cut off. Those in reach may know nothing that they would not know had the two never started.
A Remove must be confirmed then. It would close if rounds needed etcd, but then an outage of etcd would stop the pool.

**Two lost histories.** Each began from a backup that holds nothing of the other, and no clock is trusted. Exchange their order in time, and every stored byte is the same.

## The namesake

| Option | Verdict |
|---|---|
| Refuse to start until `retire --dead` | That needs a running server, and the pool's only one may be the dead one. |
| List two servers under one name | Every command picks a server by its name. |
| **Rename the silent one, and mark it as retiring** | Chosen. If other copies have taken over its shards, it leaves the record at once, with no operator. |

The chart's pods advertise a name in DNS that outlasts them, so they return on their address. A pod that is deleted by force while it still runs breaks the rule on addresses, as it did before.

## The two needless holds

`slow_late_witness_holds_again`. A bare version cannot say where its history parted. A node's first heartbeats now name its notebook's last 16 eras, for 130 bytes.
A longer wait would only have moved the failure. A hold that withdraws itself when the facts come would still have hidden every object meanwhile, and cancelled drains.

`upgraded_pool_holds_for_nothing`. The archive has no volume of eras that 0.4.0 forgot, and 0.4.0 believed such eras. Now they are believed again, unless the record knows of a loss at or beyond that version.
A witness of a silent restore under 0.4.0, which stayed away for 2,048 eras, has the same evidence. It is no longer heard. Holding only the older objects would still have needed an operator for nothing.

## Two leads that lie outside the promises

**A rewrite of Removes races a write-back.** No rewrite begins under a hold. After the release, one can erase a pack that a late server has just put back, before the leader has read it.
That pack has only Removes that etcd had lost. One that was repeated is in the index, and so in the rewrite, and a write-back erases nothing. So this undoes only a lost call that was released without being repeated.

**Quotas return from a list that 0.4.0 shortened.** If the lost record has that list, a lost removal is not given back, which is the same limit. If the restored record has it, a late notebook can give back a quota that was removed since.
0.4.0 stored nothing of that removal, so the record is that of a pool in which it never happened. docs/promises.md says so.

A fix of the first half was built and taken out. It dropped any quota that the lost history once had and finally lacked, whatever its list said. But a delayed swap that sets a quota
can take the number of a lost version, and that quota would then have been dropped too.
