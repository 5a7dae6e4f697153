# A call with 5 s gave up on a failover that took 1.5 s

**How it showed.** A metadata server was killed, and etcd's leader 0.2 s into the failover. etcd needed a second try to elect another, so the heir led after 1.46 s.
Restores had said "unavailable" a quarter of a second earlier, with 3.5 s left.

**Found by** `tests/faults/run --pool budget --seed 175731573201030` (`saved`), on a very busy machine.

**Cause.** A client gave up once a key's leader had refused connections for 1.2 s, whether or not another server could take over. That leaves too little for an election.

**Fix.** While some server does not refuse, a request lasts until 2.4 s after the first refusal. That is as long as a stalled leader or a silent pool gets.
The checker was left as it is, though the promises excuse a failover that waits for etcd: etcd had its quorum throughout.

**Tests.** `PendingRequestsTest.AnHeirGetsTimeForAnElectionInEtcd` and `NoElectionIsAwaitedIfEveryServerRefuses`.

**Cost.** If no failover is possible, a client's first calls to the dead leader fail up to 1.2 s later. Later calls take 1.2 s, as before.
