# `kvtarn up` could not use the disk of an etcd member that had just rejoined

**How it showed.** After `kvtarn restart etcd-a` in an idle pool, all members were killed. With only that disk left, every `up` failed. With all three, `up` killed the metadata server.

**Found by** a tester of the operator's tools.

**Cause.** The member's promotion was the log's last entry, and its commit had not been flushed. So the member restarted as a learner.

**Fix.** A rejoin ends by sending two entries that change nothing through that member.

**Test.** `tests/bugs/up_fails_on_rejoined_disk.py`, also with `intact`.

**Cost.** Two flushes for each rejoin.

**A crash in the middle of a rejoin** could still leave only a learner's disk, and etcd panics when it is forced to serve alone. If no other disk is left, `up` now starts a new cluster of one on a copy
of that member's database, and salvages the keys from there. The database may be behind the log, which the hold that follows every salvage covers. The disk itself is not changed by a failed try.
A learner that had stored no key yet has nothing to salvage. `etcdctl snapshot restore` does much the same, but `up` does not otherwise need that program.
`tests/bugs/up_fails_on_learners_disk.py` stops a rejoin at that point.
