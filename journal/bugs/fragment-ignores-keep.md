# Kept objects were destroyed while two of their nodes were away

Two nodes were paused for 16 s while a writer turned the memory over. Both returned intact, but 8 to 10 of 16 kept objects were gone. A tester of repair and recovery found it in 9484a8c.

**Cause.** The eviction of a fragment did not look at its wish.

**Fix.** A wish protects a fragment as it does an object, and is counted likewise when writers override it. See [the design](../recovery-on-slow-links.md).

**Test.** `tests/bugs/fragment_ignores_keep.py`, and `PiecesTest.AWishKeepsAFragmentUntilItsNodesReturn`.

**Cost.** If the nodes never return, the fragment keeps its room until the wish ends.
