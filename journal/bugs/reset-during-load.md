# vLLM could not reset its running requests while a hit was being loaded

**How it showed.** `/reset_prefix_cache?reset_running_requests=true` raised. Found by a tester of [the fix for pauses](pause-during-load.md).

**Cause.** A pause steps the engine until the loads have ended. A reset takes no step, so a load in flight kept its blocks, as did one whose request had been aborted.

**Fix.** The scheduler calls the workers, which wait for their loads. It then frees the blocks, and those requests are computed.

**Test.** `test_a_reset_of_running_requests_succeeds_in_mid_load` and the one after it, in `test_vllm_sleep.py`.

**Cost.** The reset waits for the loads, and the engine takes no step meanwhile.

**With several steps in flight,** as in a pipeline, a tester of this fix still had 94 of 170 resets fail, with no wrong answer, and none of 83 without the connector.
Beside any connector that loads, vLLM puts off freeing a block until it has read the output of the steps that may write to it, and it reads none during a reset.
Now the scheduler first has every worker run its queued steps and wait for its device. Nothing can then write to those blocks, so they are freed at once.
The reset waits for those steps. The test is `test_a_reset_succeeds_while_a_pipeline_has_steps_in_flight`, on a CPU. Asynchronous scheduling takes the same
path in vLLM, but needs a GPU and was not run.
