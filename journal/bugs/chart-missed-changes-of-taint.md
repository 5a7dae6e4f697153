# The chart drained on after a taint was taken back, and never drained after one in a closed pool

**Found by** a tester of [the chart's watch](scale-down-never-drained.md), on a real API server. A taint was removed as the drain began, and all 133 replicas moved anyway.
A machine that was tainted while the pool was closed kept its replicas after it was opened.

**Cause.** The loop that read the watch also waited for `kvtarn depart`, for up to nine minutes. And it took exit status 0 for an order given, which in a closed pool it is not.

**Fix.** While the machine is leaving, a background loop runs `depart`, and again 10 s after each end. When the taint goes, that loop and its command are ended, and then the departure is cancelled.

**Test.** `test_a_taint_is_followed_while_the_pool_is_closed_and_while_its_drain_lasts`.

**Cost.** A leaving machine repeats its order, and a line in its log, every 10 s.
