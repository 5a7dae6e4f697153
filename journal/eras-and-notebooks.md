# Eras and notebooks, in place of clocks

[docs/restores.md](../docs/restores.md) says how it works now.

## The problem

A restored etcd forgets calls, and issues their numbers again. The documented recovery brought back 20 of 20 cleared objects and 20 of 20 removed ones.
Calls made *after* a restore could be undone too: 100 of 100 cleared objects came back after a fast clock, and 40 of 40 Puts gave way to earlier bytes.

Five patches had each used the wall clock to get beyond numbers that nobody could see: a floor for recoveries, leaps before Clears, a list of leaps,
a list of recoveries, and a pace for swaps so that they did not outrun the clock. Three of them caused the next bug.

## The choices

**What stamps a Remove,** so that a node can show that it was lost.

| Option | Verdict |
|---|---|
| A running number for each fact, and each era's last for each shard | Every writer must compare with the newest era, and every notebook needs an entry for each shard. Not built. |
| One counter key that every transaction bumps | An era must record the count at which it began, so its swap would race with all Removes. Not built. |
| A paced swap of the record after writes to the archive | Chosen. etcd has one history, so a backup with the swap has the write. The record's version is then the only stamp. |

It costs up to four swaps a second for each server while Removes flow, and each makes the nodes fetch the map. A write whose swap has yet to be made leaves no trace,
so the server repeats it after any break in its contact with etcd.

**How to tell a loss from a server that is out of date.** The model has a fresh read of etcd before any judgement. The code needs none: the server proposes the hold from the record that it has,
and the swap's own comparison is the fresh read. The earlier code waited five seconds and guessed.

**How nodes come to obey lower numbers.** The first plan had a node forget its epochs when told that they were lost. That opens the fence against deposed leaders on a message's word.
Instead the swap that notes a loss begins an era whose number is beyond it, and every leader takes a new epoch. Nodes still compare numbers.
Clients are not believed about versions, so a server tells them which map its own replaces. A map is only advice.

That jump does not make ranks needless. A Clear can be made before the witness arrives, with a lower number than the objects that it must take.

**Which leaders take a new epoch.** The model has only leaders without backups, and the first version renewed only those. That was a wrong guess. A leader with backups can sleep through
a lost history in which it was replaced, wake after the restore, drop its restarted backups and go on in its old epoch. Its Removes then rank below the lost Puts. The simulator showed that
once its sleeper also lost its messages. Now each backup must first be seen with the new era, which it cannot take if it knows of a lost history. Renewing every epoch would have ended all claims at each of etcd's elections.
Such a leader also gave hits from its old index, 40 ms after the restore and before any heartbeat. Making lone leaders wait was not enough: one recruited a backup in 2 ms, and a
sleeping backup took over as fast. So such a server plans nothing for 1.5 s, unless a peer that it has long known has its record, or it is the only server.

**A server that wakes** first noticed its pause when etcd next answered. But its first call could be a swap, which reused a lost version and so hid the loss, in 6 of 5,000 runs. It now glances first.

**Sessions** were an epoch times 2^24 plus a count, which no longer fits. They did not have to widen: a node orders them by the epoch that asked, and then by id.

**Clears in the record.** Each swap carried the whole record twice, and 1,000 Clears added 275 MiB to each member of etcd. Giving Clears keys of their own in the logic would have cost the
one value on which the proofs of swaps rest. So the record stays one value for the logic, and only the gateway cuts it into pages.

**Recoveries by the clock** stay as a frozen list in records that had them. Objects that a fast clock took beyond such a recovery may still be on drives, and a Clear since then must go on taking them.

**Release 0.1.0's record** is refused if it has a Clear. One without is byte for byte a record of 0.2.0, and has nothing to lose.

## Three cases that something could tell

**An older loss behind a released one.** The record knew only its latest restore, and took every earlier loss for dealt with. But whoever released had repeated only the calls since the later backup.
Holding for any witness that parts elsewhere than the latest hold would hold again for each late witness of an older, known loss. So the record lists its known restores.
`kvtarn recover` lists two eras, since its challenge to the servers begins one. A draft also excused a notebook whose history contained `newest_lost`. That was wrong:
a bare version of the older loss can set that field without any hold.

**Two servers that missed the lost history** vouched for each other, dropped the third, and gave hits before any node's heartbeat. Always listening would add 1.5 s to each failover that meets an election in etcd.
Such servers cannot have heard the witnesses either. So a peer's word now counts only while the server hears every node that it heard before it lost etcd.

**A swap that outlives the restore** took the number of the first lost version, and so hid the loss of exactly one. A second look at the clock before sending only narrows the window, and etcd's transactions cannot compare the Raft term.
Marks that count by two fail when the late swap is another server's mark. A second swap after each one doubles etcd's work, and still leaves a moment. So notebooks show a digest of their version, its *stamp*.
Remembering every stamp seemed necessary at first, but a late swap is the last of its era: a server that reads it from etcd also sees that etcd has restarted. One that had it from a peer did not, so it now asks etcd before its next swap.
A version with a strange stamp counts as the next number, which the history lacks, and the rest of the mechanism is unchanged.
With stamps, no seed of 5,000 catches `swap_follows_pause` any more. The glance after a pause stays, since an object alone carries no stamp, and a scenario now checks it directly.
