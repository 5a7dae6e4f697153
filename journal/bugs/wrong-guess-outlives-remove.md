# A wrong guess at the pool cost more than misses

**Found by** an outside check of 0.6.0. 0.5.0 does the same.

**How it showed.** Two clients have the same three addresses. One is stale, and a neighbouring pool that accepts the token has it. The first client starts while its own pool's servers are paused for a second, and takes the neighbour.
The second starts later, takes the right pool, and has a Remove and a Clear confirmed. The first goes on reading the key, which it had put in the neighbour.

**Cause.** [The rule on most addresses](../changing-a-pool.md) guarded changes only. But Puts followed the guess too, and a client never leaves a pool that still answers.

**Fix.** [One rule for every call](../one-rule-for-the-pool.md). The first client says "unavailable" until its own pool answers.

**Tests.** `tests/bugs/wrong_guess_outlives_remove.py`, and `PoolChoice.NeverTakesAPoolWithHalfOfTheAddressesOrFewer`.

**Tests that needed the guess.** `neighbour_shuts_pool stale` gave its callers an address that had never been the pool's, where its text speaks of a server that has left. It now retires a real one there.
`test_meant_pool.py` expected a read from one of two tied pools, and now expects "unavailable". `test_one_server_that_refuses_does_not_fail_a_client` had the same tie, and its pool now has two servers. The unit tests of ties and of ranked claims went with that code.
