# A lower quota left holes in a prompt

**Found by** a tester of the fix for `quota_order`.

**How it showed.** With three servers, a quota was lowered, and 5 or 6 chunks were left behind a hole. When a tenant got its first quota, a prompt lost its head.

**Cause** of the first: the servers evicted side by side, each down to its share of the limit. What is to stay does not lie that evenly.

**Fix.** Unless the tenant is writing, a server stops five standard deviations above its share. From there on only the server with the coldest object evicts.
Six runs of six left no hole, where three of three had.

**Cost.** The last objects of a cut go at the pace of the reports, which are 10 ms apart.

**Test.** `Quota.ALowerLimitCutsAPromptOnThreeServersAtOnePoint`, and `tests/bugs/quota_leaves_holes.py`.

## What is still open

- Servers compare ages, and a step of depth is 2 ms. So a server that is that late to note a use, or whose clock has drifted as far, still leaves a hole.
  The scenario does with the simulator's usual drift of 1%. Hence the script stays `open-at-times`.
- `first` is open, and no fix was built. A writer tells the servers which chunks make one prompt only under a quota. To do so always would cost every pool a log
  entry for each chunk of the prefix at each publish, and would change what nodes evict.
