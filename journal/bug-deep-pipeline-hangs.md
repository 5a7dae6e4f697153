# A pipeline of eight stages hung on long prompts

**How it showed.** With no fault at all, the server stopped answering.

**Found by** a tester of the fixes for engines.

**Cause.** The fix for failed steps in a pipeline added a call to the workers for each step. vLLM's queues hold 21 unread calls, and it
makes two for each stage itself. With ours there were 24, so the scheduler waited to send while the workers waited to reply.

**Fix.** The connector leaves only as many of its calls unread as there is room for. Otherwise it tells the workers after a later step.

**Test.** `test_a_deep_pipeline_answers_long_prompts_and_saves_them` in `tests/engines/test_vllm_failures.py`.

**Cost.** With seven stages or more, a save can begin some steps later. By reading, if such an engine runs in its caller's process,
the last saves may wait until it is next used.
