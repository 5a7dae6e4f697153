# `kvtarn explain` said that a saved key misses, during a failover

**Found by** CI, in the set-up of another test. With the key's leader hung, it showed three times of three.

**Cause.** The command read the map once, and asked that leader once.

**Fix.** It reads the map and asks again, for up to 5 s. The tests' own retry is gone.

**Test.** `tests/bugs/explain_misses_failover.py`. **Cost.** For a shard that has no leader, the answer comes after 5 s.
