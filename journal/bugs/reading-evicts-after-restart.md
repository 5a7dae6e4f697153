# Reading alone still evicted, if the write budget began full

**How it showed.** With the default budget, SSDs a quarter full and no Put, reading each prompt twice lost 8 to 15 of 480 objects, in about half of the runs.

**Found by** a tester of the core and the operator's tools. It is what [an earlier fix](reading-evicts-on-tight-budget.md) left.

**Cause.** While the budget was ample, promotions had no limit, so one could come to wait for memory. The node took that for a writer who waits, and so for a reason to evict. That lifted the limits
on further promotions, until the budget was spent and demotions were refused.

**Fix.** A promotion that waits is no inflow. And under a budget, with no inflow, none is asked for that does not fit in free memory.

**Tests.** `NoPromotionIsAskedForThatWouldHaveToWaitForMemory`, and `tests/bugs/reading_evicts_after_restart.py`, which showed the bug in 3 runs of 8 before and in none of 8 after.

**Cost.** While demotions lag, a hot replica stays on SSD until it is read again.
