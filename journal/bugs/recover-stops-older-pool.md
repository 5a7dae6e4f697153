# `kvtarn recover` stopped a running pool of 0.3.0 for good

**Found by** a tester of the operator's tools.

**How it showed.** The new `recover` was run beside three metadata servers of 7bf192d. It should have refused. Instead all three exited, it succeeded, and the old release could not start again.

**Cause.** It asks for a sign of life by changing the record, and wrote that change in format 2. The old servers could not read it, so they exited in place of answering.

**Fix.** A record of format 1 is challenged as its own programs did it: only its version and the servers' marks change. The format is raised only by the recovery itself.
Greeting the listed servers would not do, because `recover` needs to reach only etcd.

**Cost.** None.

**Test.** `tests/formats/test_recover.py`, on the records that the three earlier builds stored.
