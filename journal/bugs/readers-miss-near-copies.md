# Read-only clients missed a quarter of their near copies

A tester found it. Two such clients on each node of 64 MiB restored a prompt of 16 MiB, and then found only three quarters of it near.

**Cause.** A rank fills half of a region at most, so that a paused one leaves room for the others. A read-only client's region has no others.

**Fix.** It may fill all of its own.

**Test.** `KeeperTest.TheOneRankOfAPrivateRegionFillsAllOfIt`.
