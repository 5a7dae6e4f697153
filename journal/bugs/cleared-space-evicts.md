# A quota evicted for objects that had been cleared

**How it showed.** A Clear of 30,000 objects, and then a lower quota, evicted all 200 live ones.

**Found by** a tester of the operator's tools.

**Cause.** Cleared records counted as kept until the sweeper reached them.

**Fix.** They count as passing, so a Put may wait for them, and nothing is evicted.

**Test.** `tests/bugs/cleared_space_evicts.py`.

**Cost.** In a pool with quotas, each Clear walks the namespaces once.
