# Waking vLLM 0.36 killed it

**How it showed.** `/wake_up` with a request running killed the server at its next step. Found by the outside review of 3cd7f4d.

**Cause.** vLLM 0.36 repeats the connector's handshake at every wake-up. The connector then made a new planner, which knew none of the requests, nor the blocks that saves held.

**Fix.** Only the first handshake makes a planner. Later ones come from the same workers, since elastic expert parallelism, which replaces workers, is now refused.

**Test.** `test_a_request_that_runs_through_a_sleep_is_answered`, in `test_vllm_sleep.py`.

**Cost.** None.
