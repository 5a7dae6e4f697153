# After a version that could not be hashed, new weights went unnoticed

**Found by** reading the code. It needs workers in processes of their own.

**Cause.** The scheduler advanced its number for the weights before it asked for their hashes. If that raised, the workers kept the old number, and their reports of later changes were dropped as stale.
The pool was out of use by then. But requests kept one salt, so they took the old weights' state from vLLM's own cache.

**Fix.** The number advances once the workers have accepted it. That costs nothing.

**Test.** `test_a_change_is_noticed_after_a_version_that_could_not_be_hashed`, in `tests/engines/test_vllm_weights.py`.
