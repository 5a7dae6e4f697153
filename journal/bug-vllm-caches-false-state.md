# A false recurrent state in vLLM's own cache spread to the pool

**How it showed.** Qwen3-Next ran on a CPU with no `--block-size`. A conversation's second turn hit 768 tokens in vLLM's own cache, and was answered wrongly. What it had computed was saved,
and gave the same wrong answer from the pool. It showed with kvtarn's own connector and behind LMCache.

**Found by** the developer who fixed [its sibling](bug-lmcache-state-mid-block.md), which a tester of the clients and connectors had found.

**Cause.** If a step ends inside a block and the next runs past its end, vLLM caches the state from inside the block as that of its end. kvtarn's connector knew not to save that block.
But it saved all that a later request computed from it.

**Fix.** Both connectors take such a block out of vLLM's cache, in the step that puts it there. A connector beside kvtarn's is still offered the block by vLLM, so give `--block-size` if there is one.

**Test.** `test_a_recurrent_state_from_inside_a_block_is_not_built_upon`, and the second half of `test_a_recurrent_state_from_inside_a_block_is_not_taken_for_that_at_its_end`.

**Cost.** None but the wrong hits.
