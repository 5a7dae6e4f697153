# Behind LMCache, a recurrent state from inside a block was saved as that of its end

**How it showed.** Qwen3-Next ran on a CPU with the block size that vLLM chose, 384. After one long prompt, another that shared 768 of its tokens restored them from the pool, and was answered wrongly. No fault was needed.

**Found by** a tester of the clients and connectors.

**Cause.** [An earlier fix](lmcache-null-state.md) took a block that is not null for one at whose end a step had ended. But one step ended at 640 and the next ran past 768, so that block held the state at 640.
vLLM 0.32 on a CPU cuts its steps by a block size that it no longer uses. By its code, a GPU's kernels with a checkpoint inside a step can do the same.

**Fix.** The guard no longer judges by the blocks. It stores a chunk's recurrent state only if the very step that stores it ends where the chunk does, within the prompt. The seal of such a model has changed,
so that the wrong states are not found again. vLLM's own cache had [the same fault](vllm-caches-false-state.md).

**Test.** `test_a_recurrent_state_from_inside_a_block_is_not_taken_for_that_at_its_end`.

**Cost.** Some right states are no longer stored: those that came from vLLM's own cache, from a checkpoint inside a step, or from generated tokens. Models with recurrent layers start cold once.
