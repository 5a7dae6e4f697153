# Behind LMCache, a client that hung up in mid-load killed vLLM

**How it showed.** The engine died on an assertion in its scheduler, in 3 runs of 3. It does so with LMCache's own connector too.

**Found by** a tester of the clients and connectors.

**Cause.** The worker reported the aborted request twice: as loaded, and as having nothing left to save. vLLM frees a request at either report.

**Fix.** In the scheduler, the guard drops the second kind of report for a request that ended while it was loading.

**Test.** `test_a_client_that_hangs_up_in_mid_load_leaves_the_engine_running`.

**Cost.** None.
