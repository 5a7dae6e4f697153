# Behind LMCache, an empty block was saved as a recurrent state

**How it showed.** With Qwen3-Next and a chunk of two blocks, a conversation's second turn was stored. A prompt that shared its first chunk restored that from the pool, and was answered wrongly in 2 runs of 2.
No fault was needed.

**Found by** a tester of the clients and connectors.

**Cause.** vLLM keeps a recurrent state only where a step ends, and has its null block elsewhere. LMCache stores a chunk's last block, and leaves the chunk out only if all its blocks are null.
A step that began inside a chunk and ran past its end left one that was neither. The guard [allowed null blocks](lmcache-stores-null-block.md) in recurrent layers.

**Fix.** If a chunk's last block is null, the guard gives LMCache null blocks for all of it. That was [not enough](lmcache-state-mid-block.md).

**Test.** `test_a_chunk_at_whose_end_no_step_ended_has_no_recurrent_state`.

**Cost.** None.
