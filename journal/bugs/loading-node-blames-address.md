# A node that was loading its memory blamed its address

**Found by** a tester of [the rule for choosing a pool](../one-rule-for-the-pool.md), which caused it. A node with 5 GiB logged "cannot tell which pool is meant" at a plain restart.

**Cause.** Two seconds without joining were taken for doubt, though the pool had been chosen and only the load was awaited.

**Fix.** Nothing is logged once a pool has been chosen.

**Test.** `tests/unit/wire/meant_pool_test.cc`.
