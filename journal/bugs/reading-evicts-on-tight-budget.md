# With the write budget spent, reading alone evicted saved objects

**How it showed.** At the default budget, ten seconds of Gets lost 24 of 110 objects, with no Put, no fault, and the SSDs 5% full.

**Found by** a tester of the clients and the data path.

**Cause.** With nothing coming in, promotions and demotions were limited by the drives' room alone. Each promotion pushed a replica out of memory,
the budget did not admit it, and its whole object was evicted.

**Fix.** A drive's room counts only while every replica would be admitted: the budget is ample, and the disk is not behind. Otherwise a node
with nothing coming in acts as one whose SSD is full. It demotes nothing, and promotes only into half of the memory that it keeps free.

That cures only a node into which nothing comes. Beside even a trickle of Puts, a promotion may still push out a colder object that the budget does not admit:
a tester lost 28 of 109 so, against 3 without reads. docs/ssd.md allows that eviction.

**Test.** `tests/bugs/reading_evicts_on_tight_budget.py` loses 0 of 110.

**Cost.** While nobody writes and the bucket is under 90%, what becomes hot is mostly read from the SSD.
