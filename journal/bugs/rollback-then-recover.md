# After a rollback, a recovery of etcd freed every object stored since a Clear

**How it showed.** etcd was backed up, the pool was upgraded, a tenant was cleared, and 50 objects were stored. After a rollback to 0.2.0, and that release's
`kvtarn recover` from the backup, the pool was healthy and all 50 were gone.

**Found by** a tester of the operator's tools. [The leap of the record's version](clear-while-etcd-behind.md) caused it.

**Cause.** Release 0.2.0 recovers the version to a clock of 128 ticks a second, and takes any later generation for cleared. This release's leaps and recoveries went by a clock 1,024 times as fast.
That was so that no flood of swaps could outrun it, since a lost history that is ahead of the clock is passed by neither.

**Fix.** Both go by the clock of 0.2.0, and the swaps are kept from outrunning it. Only Clears and changes of quotas can come that fast. While the version is over a quarter of a second ahead,
each of *n* servers makes such a swap at most once in *n* × 10 ms. One swap meets every Clear that waits. They do not wait for the clock itself, so a wrong one slows Clears and never stops them.

A clock that is faster, but starts later so as to stay below that of 0.2.0, would need no pacing. But it would never pass a history that 0.2.0 had recovered.

**What remains.** If a server's clock was fast at a leap, by more than the time from then until the recovery, 0.2.0 still lands below it. The same holds for 36 hours after a recovery that found
the version ahead of its own clock. With a clock in doubt, recover with the newer program, on the newer servers.
The program that goes wrong is that of 0.2.0, so only leaping by no clock at all would cure it, and that leap is what keeps a Clear from being undone. The case `fast clock` of the first test below is expected to fail.

**Tests.** `tests/upgrade/test_recovery.py` and `Clear.AFloodDoesNotTakeTheVersionBeyondARecovery`. `Clear.TakesTheGenerationsThatEtcdHasLost` supposed 1,000 lost swaps in two seconds,
and now supposes 250. That is weaker, and is a cost of this fix: paced servers make up to 288 in that time, and those of 0.2.0 made 647 a second.

**Cost.** One caller gets about 64 Clears a second, once it has used up the ticks since the last leap. And a version that is ahead of this clock [can cost a Clear](fast-clock-undoes-clear.md).
