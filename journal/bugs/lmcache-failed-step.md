# Behind LMCache, a step that failed was saved

**How it showed.** A vLLM 0.32 server ran out of memory in a step, and one behind another LMCache server then answered that prompt wrongly. Found by a tester of the vLLM and LMCache adapters.

**Cause.** vLLM [ends a failed step](failed-step-is-saved.md) for its connector, and LMCache's then stores the blocks. LMCache's server outlives the engine, and our adapter in it cannot see the failure.

**Fix.** `GuardedLMCacheConnector` is LMCache's connector with the check that ours has (`engines/_steps.py`). The adapter refuses an `engine` of vLLM that does not name it. A worker sees only its own
failures, so it refuses pipelines, and several ranks with async scheduling.

**Test.** `test_a_step_that_fails_is_not_stored` and the test of the refusals after it, in `test_lmcache_behind_vllm.py`.

**Cost.** Every vLLM behind LMCache needs kvtarn installed and a change to its configuration, and the refused ones need kvtarn's own connector.

**What is left.** Nothing. The adapter once [believed `engine`](lmcache-believes-engine.md) about which connector is used.
