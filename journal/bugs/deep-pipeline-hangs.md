# A pipeline of eight stages hung on long prompts

**How it showed.** With no fault at all, the server stopped answering.

**Found by** a tester of the fixes for engines.

**Cause.** The fix for failed steps in a pipeline added a call to the workers for each step. vLLM's queues hold 21 unread calls, and it
makes two for each stage itself. With ours there were 24, so the scheduler waited to send while the workers waited to reply.

**Fix.** The connector leaves only as many of its calls unread as there is room for. Otherwise it tells the workers after a later step.

**Test.** `test_a_deep_pipeline_answers_long_prompts_and_saves_them` in `tests/engines/test_vllm_failures.py`.

**Cost.** With seven stages or more, a save can begin some steps later.

**That left the last saves untold.** An engine in its caller's process takes no later step, so the end of its last prompt stayed out of the pool. Found by reading. The call
is now put off only if a later step with saves is in flight. Otherwise the scheduler reads its oldest reply to make room, which can cost a deep pipeline a short gap at the end of a run of prefill.
The test is `test_a_pipeline_that_takes_no_step_after_its_last_answer_saves_all_of_it`.
