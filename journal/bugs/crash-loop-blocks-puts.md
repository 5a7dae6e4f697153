# While a node crashed in every start, its keys could not be put again

**How it showed.** Single copies on such a node could be neither read nor put again, for as long as it went on. With the node dead for good, that takes 13.5 s.

**Found by** the author of [an earlier fix](crash-loop-never-repaired.md), who left it open.

**Cause.** Each start's heartbeat kept the node from being given up, and a Put waits for any holder that is not.

**Fix.** Once its grace period is over and it has died in four starts in a row, a Put treats an object that needs the node as it treats a fragment (R3).
Nothing is unlisted, and lookups still say "unavailable". If the node starts after all, every object that was not put again is served.

**Option that lost.** [To give the node up](../recovery-on-slow-links.md) after one such death turned saved objects into misses in 4 of 1,500 seeds.

**Tests.** `tests/bugs/crash_loop_blocks_puts.py`, and `ANodeThatKeepsDyingInItsStartsHoldsUpNoPutAndLosesOnlyWhatIsPutAgain`. The simulator now counts such a node as lost.

**Cost.** A Put may replace an object that is intact on that node, as on one that has been silent for 13.5 s.

**What the fix broke.** The simulator's seed 37 failed the check `revived`. The node had at last attached, and its object was readable, while a claim that had been granted over it was still renewed.
The publish would have been rejected, so nothing was replaced. The inventory that brings such an object back now ends the claim, as an adoption does.
