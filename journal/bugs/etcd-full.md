# An etcd at its quota was taken for a healthy one

**How it showed.** The outside review of 3cd7f4d filled etcd. `status` was healthy, the gate let a metadata server restart, and 200 of 200 keys could then not be looked up. A pause of one
second had the same effect, and it lasted.

**The cause.** A full etcd refuses writes and answers ordinary reads, which are all that an idle server makes. So backups resigned for a swap that could not be written.

**The fix.** With those reads, a server asks for etcd's alarms, at most twice a second. While etcd is full it makes no plan, as when etcd is down, and `status` says why. And before
the gate lets a metadata server restart, each of the others must have gone through etcd's log since the question, which a full or hung etcd refuses.

etcd raises its alarm at the first write that it refuses. If that is the very swap of a failover, those shards used to wait until it had room: see [the next bug](etcd-full-at-swap.md).

**The tests.** `tests/bugs/etcd_full.py`, also with `pause`, and `test_a_metadata_server_may_not_restart_from_the_moment_that_etcd_hangs`.

**The cost.** One more request to etcd with each poll, which writes nothing. Each yes for a metadata server costs etcd an entry in its log for every server.
