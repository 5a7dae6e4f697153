# `kvtarn up` could not use the disk of an etcd member that had just rejoined

**How it showed.** After `kvtarn restart etcd-a` in an idle pool, all members were killed. With only that disk left, every `up` failed. With all three, `up` killed the metadata server.

**Found by** a tester of the operator's tools.

**Cause.** The member's promotion was the log's last entry, and its commit had not been flushed. So the member restarted as a learner.

**Fix.** A rejoin ends by sending two entries that change nothing through that member.

**Test.** `tests/bugs/up_fails_on_rejoined_disk.py`, also with `intact`.

**Cost.** Two flushes for each rejoin. A crash of every member in the middle of a rejoin can still leave a learner's disk.
