# The audit of `kvtarn bench meta` could hide a loss, or report a false one

**How it showed.** One run had counted 310 lost objects and 750 wrong answers, and its logs were not kept
([bugs/early.md](early.md#tests-and-benchmarks)). Two flaws of the audit were known, and left.

**Found by** reading the benchmark.

**Cause.** Puts that were never confirmed swelled the servers' count, and so could stand in for objects that were lost and not looked up.
And a miss counted as a loss even if the object's stand-in nodes had themselves been silent for a whole grace period, which R11 allows.

**Fix.** The count that is expected now includes each unconfirmed Put that the audit finds. A miss is excused only while too many of its
holders have sent no heartbeat for that long, or have just returned. We tried four times to see the sighting again, with 50,000 objects and
a leader killed. With the stand-ins paused for 15 s, and in one run with processes paused at random, nothing was lost or wrong. Two more
runs with random pauses ended before their audit, since the servers did not keep up. So the sighting's cause is still an inference.

**Test.** `ledger_test.cc`.

**Cost.** Nothing that is known.
