# vLLM could not reset its running requests while a hit was being loaded

**How it showed.** `/reset_prefix_cache?reset_running_requests=true` raised. Found by a tester of [the fix for pauses](bug-pause-during-load.md).

**Cause.** A pause steps the engine until the loads have ended. A reset takes no step, so a load in flight kept its blocks, as did one whose request had been aborted.

**Fix.** The scheduler calls the workers, which wait for their loads. It then frees the blocks, and those requests are computed.

**Test.** `test_a_reset_of_running_requests_succeeds_in_mid_load` and the one after it, in `test_vllm_sleep.py`.

**Cost.** The reset waits for the loads, and the engine takes no step meanwhile.
