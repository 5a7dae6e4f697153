# A Put that was confirmed while etcd was behind lost to an earlier object

**How it showed.** It was a lead of a tester of the operator's tools. etcd came back with an older disk, and the nodes restarted, while two others were away with earlier
objects of some keys. `status` did not say that etcd was behind, and Puts of those keys were confirmed. After the recovery, 40 of 40 gave the earlier bytes.

**The cause.** Objects are ordered by epoch, and the epochs had gone back. A restarted node no longer knows the latest map, and of its objects only the generation was
compared with the record. That shows nothing unless the lost history had a Clear.

**The fix.** An object of a later epoch than its leader's shows it too. And while a server sees such objects, it takes no Put and no Remove.

A tester of that fix found two more ways to the same wrong answer, and both are closed:

- The lost history had one change of leader, so the new leader had the very epoch of the lost objects, and ids that start at random decided.
  An epoch has one leader, so an object of the leader's own epoch, with an id that it has not reached, now shows the loss too.
- The lost history had a recovery, which put the objects over 2^23 epochs ahead, where they were adopted. Now any epoch counts that a recovery would pass,
  by the clock when the server started. Only an object that is ahead of that too, after a wrong clock, is adopted as before ([remove.md](../remove.md)).

Neither can be seen unless some object was born after all that its shard's leader has issued, which takes epochs that have gone back.

**What that could not cover.** If every node that knows of the lost history is away, nothing in the pool shows that etcd is behind: the servers that run hold exactly what they would hold had that
history never been, and there they must take Puts. `put_while_etcd_behind.py away` showed it, with 40 of 40.

**The tests.** `tests/bugs/put_while_etcd_behind.py`, also with `same` and `recovery`; `AnObjectOfAnEpochThatEtcdHasLostIsKeptAndNoPutIsTaken`, and the two tests after it.

**The cost.** Such a pool serves little until `kvtarn recover` has been run, as was already so when its nodes had not restarted.

**The fix that replaced it.** With [eras](../eras-and-notebooks.md), an epoch from after a restore outranks every lost one, whether or not anybody has noticed the loss.
So no Put is refused any more, and in every variant of the script all 40 must be stored and read back.
