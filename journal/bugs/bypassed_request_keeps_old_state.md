# A bypassed request was answered from the old weights' state

**Found by** a tester of the engines' connectors. With `vllm_xargs`, it hit 1,024 stale tokens in vLLM's own cache.

**Cause.** Only requests that used the pool got the salt of their weights.

**Fix.** Every request is entered in [the ledger](../engines-true-names.md) and salted, also while its weights have no name. Streamed requests get a salt of their own; that was suspected from the code, and no wrong answer was shown.

**Test.** `tests/engines/bugs/bypassed_request_keeps_old_state.py`.
