# Which ways for an old object to return are true limits

`docs/promises.md` lists six. This is the reasoning about each. No option below was built or measured.

## After a silent restore of etcd

| Case | The harmless history that looks the same | Finding |
|---|---|---|
| No witness is heard within 1.5 s | A power cut at the time of the backup, after which that node is dead | A witness that was heard once, and was then slow, could be told. That was [a bug](bugs/slow-witness-forgotten.md). One that has shown no notebook yet cannot. |
| A release without repeating a lost call | The call was never made. | A true limit. The status now says [whether any call may be lost](debts-after-a-restore.md). |
| A cut-off leader and backup of the lost history | etcd is down, and the third server is dead. | A true limit while shards are promised to serve without etcd. No message reaches those two in either history. |
| Two lost histories | The same two, in the other order | A true limit without a trusted clock. Both began from the same bytes, and neither saw the other. |

A restarted server could wait for every node that etcd lists, and for all their drives to open, before it takes any object. That would narrow the first case, but not end it, since the wait needs a bound.
It would also break the promise that a rebuild answers lookups as the nodes report: one dead node would stop every read for 12 s.

## A drive of 0.2.0 that missed a Remove

0.2.0 stored no Remove in etcd, and noted none on a drive that lacked the key. It did not promise that a Remove binds an absent node.
Take an object with one copy, and stop its node. In one history the key is then removed, and in the other it is not. Upgrade both.
Nothing stored tells them apart, so a release must serve the object in both or in neither.
`tests/bugs/old_drive_missed_remove.py` shows it, and is expected to fail: 10 of 10 removed keys are read.

| Option | Why it lost |
|---|---|
| Withhold every drive of 0.2.0 | Every ordinary upgrade would miss all its objects. Those drives are promised to open whole. |
| Withhold objects that are short of a replica | It misses single copies, and withholds all that a dead node shared. |

## A run's member that was put again

It was no limit, but [a bug](bugs/superseded-member-returns.md).
