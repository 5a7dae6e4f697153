# vLLM could not reset its running requests while a hit was being loaded

**How it showed.** `/reset_prefix_cache?reset_running_requests=true` raised. Found by a tester of [the fix for pauses](bug-pause-during-load.md).

**Cause.** A pause steps the engine until the loads have ended. A reset takes no step, so a load in flight kept its blocks, as did one whose request had been aborted.

**Fix.** The scheduler calls the workers, which wait for their loads. It then frees the blocks, and those requests are computed.

**Test.** `test_a_reset_of_running_requests_succeeds_in_mid_load` and the one after it, in `test_vllm_sleep.py`.

**Cost.** The reset waits for the loads, and the engine takes no step meanwhile.

**Still open** with several steps in flight, as in a pipeline: a tester of this fix had 94 of 170 resets fail, with no wrong answer. vLLM then puts off freeing blocks.
Making it free them at once cured that on a CPU. It was not kept, since on a GPU the workers would first have to wait for the device, and that was not tried.
