# A repair tried the same unreachable source for ever

With one holder cut off from the other nodes, the last 1 or 2 objects were never repaired, though a sound copy was in reach. A tester of repair and recovery found it in 9484a8c.

**Cause.** The source was the least busy holder, and the first of equals. Only the target was blamed for a failure.

**Fix.** A source that has failed in the last 12 s comes last. Among equally busy ones, that which failed longest ago comes first. See [the design](../recovery-on-slow-links.md).

**Test.** `tests/bugs/repair_clings_to_source.py`, and `RecoveryTest.ARepairThatFailsTriesAnotherSource`.

**Cost.** If the target was at fault, a sound source is passed over for a while.
