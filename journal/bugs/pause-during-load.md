# vLLM could not pause while a hit was being loaded

**How it showed.** 15 of 20 calls of `/pause?mode=keep` failed with status 500, and left the server paused. Found by a tester of the clients and connectors.

**Cause.** A pause empties vLLM's cache, which it refuses while a block is held. It preempts only running requests, and a paused scheduler never takes up one whose load has ended.

**Fix.** A load in flight now keeps the pause waiting, as a save did. Before [the reset](sleep-after-save.md), each request that the connector has loaded and that still waits gives
up its blocks. It is left as vLLM leaves one whose load has failed.

**Test.** `test_a_pause_that_keeps_its_requests_succeeds_in_mid_load`, in `test_vllm_sleep.py`, which holds a load until the pause has begun.

**Cost.** The pause waits for the loads, and those requests are then computed. The time was not measured. An engine in its caller's process does not wait, so its pause can still fail if
the caller steps it by hand and pauses in mid-load.
