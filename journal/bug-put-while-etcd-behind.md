# A Put that was confirmed while etcd was behind lost to an earlier object

**How it showed.** It was a lead of a tester of the operator's tools. etcd came back with an older disk, and the nodes restarted, while two others were away with earlier
objects of some keys. `status` did not say that etcd was behind, and Puts of those keys were confirmed. After the recovery, 40 of 40 gave the earlier bytes.

**The cause.** Objects are ordered by epoch, and the epochs had gone back. A restarted node no longer knows the latest map, and of its objects only the generation was
compared with the record. That shows nothing unless the lost history had a Clear.

**The fix.** An object of a later epoch than its leader's shows it too. And while a server sees such objects, it takes no Put and no Remove.
An object that is over 2^23 epochs ahead is adopted as before, since a recovery might not pass it ([remove.md](remove.md)).

**What no fix can cover.** If every node that knows of the lost history is away, nothing in the pool shows that etcd is behind.

**The tests.** `tests/bugs/put_while_etcd_behind.py`, and `AnObjectOfAnEpochThatEtcdHasLostIsKeptAndNoPutIsTaken`.

**The cost.** Such a pool serves little until `kvtarn recover` has been run, as was already so when its nodes had not restarted.
