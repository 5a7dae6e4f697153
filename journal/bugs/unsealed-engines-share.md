# Two engines that were refused a seal shared state in one LMCache server

**How it showed.** Both ran with a setting that the guard gives no seal to, and they differed in another. One restored the other's state, and answered wrongly.
Nothing reached the pool.

**Found by** a tester of the fixes for the engines.

**Cause.** Every engine without a seal got the same name in LMCache's keys.

**Fix.** Each gets a random one.

**Test.** `test_two_engines_without_a_seal_share_nothing_in_one_lmcache_server`.

**Cost.** Such an engine finds nothing of its own in LMCache after it has restarted.
