# Behind LMCache, a load that failed made other requests answer wrongly

**How it showed.** LMCache's server was paused for 22 s. Just after that, a load failed, and another request to the same Mistral model was answered wrongly, in 2 runs of 2. That was with
`kv_load_failure_policy` set to `recompute`. With vLLM's default, such requests fail.

**Found by** a tester of the clients and connectors.

**Cause.** The scheduler and the worker each have a heartbeat, so for some seconds one finds hits that the other does not load. The worker then reported all the hit's blocks as bad, and before a window
those are vLLM's null block. vLLM took every running request that had that block back to its first token, and computed it again with no blocks for its head.

**Fix.** The guard reports a failed load by its request, as LMCache does for a model with several kinds of layer. It also sets the policy to `recompute`.

**Test.** `test_a_load_that_fails_harms_no_other_request_with_a_window`.

**Cost.** None. LMCache's loads already failed as a whole.
