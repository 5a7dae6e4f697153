# A step that waited for a grammar saved a new adapter's state under the old one's name

**How it showed.** Under asynchronous scheduling, beside a request with structured output, a worker read a retrained adapter in the middle of a
prompt. A later request for the old adapter restored a chunk that the new one had computed, and got a wrong token.

**Found by** reading the connector against vLLM 0.36's `step_with_batch_queue`, and then on a real engine.

**Cause.** A worker drops its saves from when it reads other weights until the scheduler has taken their name. That call was thought to come
between steps. But vLLM puts off a step's sampling until it has read the last step's output, if a grammar needs that. The call then came after
the step's forward pass and before its end, where its saves were taken as sound.

**Fix.** A worker that drops its unconfirmed saves also drops those of the step that has begun.

**Test.** `tests/engines/test_vllm_weights.py`, `test_nor_does_a_step_that_waits_for_a_grammar`.
