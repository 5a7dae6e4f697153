# A rank with 5 s was told "overloaded" because another had 31 ms

**How it showed.** The fault pool `harsh` failed once on seed 161813437, before any fault had begun. It depends on timing, so the seed is not kept.

**Cause.** A fetch into shared buffers has the deadline of the first call that wants it. The link turned one away that could not end in 31 ms, and the keeper passed that on to every call that had joined it.

**Fix.** A call that had over an eighth more time than the fetch reads directly, as after any other failure. Ranks with one timeout still stop together, and add no load.

**Test.** `Keeper.AFetchThatIsDeclinedForItsHurryStopsNoCallWithMoreTime`, and the mutant `hurried_fetch_declines_all`.
