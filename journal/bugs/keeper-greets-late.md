# A group's keeper greeted new ranks late

**Fixed in 0.6.0.** On full cores, a rank that had just started read its first restore from the pool, and not from its group's buffers. No byte was wrong.

The keeper made its huge pages on the thread that greets ranks. One `MADV_COLLAPSE` took up to 307 ms there, and a rank waits 400 ms for a greeting of several steps. The pages now have a thread of their own.

With ten copies at once on nine busy cores, `test_the_pool_sends_a_prefix_once_for_all_ranks[8]` failed 9 times of 40 before, and none of 40 after. The test was not changed.
