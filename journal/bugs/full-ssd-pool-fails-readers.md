# In a full pool with SSDs, a third of a long prompt's readers timed out

**Found by** a tester of the data path: 29 to 48 of 100 restores, against 1 to 11 in 0.6.0. The prompt was four times what a node kept free. No release had this bug.

**Cause.** Such a node evicts nothing for copies, so it dropped each for the next. Leaders still sent later readers to it, and it fetched them again.

**Fix.** A node with SSDs feeds others only if its free space holds the prompt. Otherwise a crowd gets the fixed trees. Then 3 of 100 failed, in one run on busy cores.

**Test.** None that runs in CI: the simulator's links have no rate, and the run on real processes needs idle cores.
