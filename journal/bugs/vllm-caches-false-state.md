# A false recurrent state in vLLM's own cache spread to the pool

**How it showed.** Qwen3-Next ran on a CPU with no `--block-size`. A conversation's second turn hit 768 tokens in vLLM's own cache, and was answered wrongly. What it had computed was saved,
and gave the same wrong answer from the pool. It showed with kvtarn's own connector and behind LMCache.

**Found by** the developer who fixed [its sibling](lmcache-state-mid-block.md), which a tester of the clients and connectors had found.

**Cause.** If a step ends inside a block and the next runs past its end, vLLM caches the state from inside the block as that of its end. kvtarn's connector knew not to save that block.
But it saved all that a later request computed from it.

**Fix.** Both connectors take such a block out of vLLM's cache, in the step that puts it there.

A tester of that fix found two ways in which the block came back on vLLM 0.32. Each gave a wrong answer from the pool, and each is now refused at start-up:

- vLLM also offers the block to an `OffloadingConnector`, which loads it back. That is refused for any model with recurrent layers, whatever its block size, since by vLLM's code a GPU's kernels with a checkpoint inside a step leave such blocks too. vLLM 0.36 leaves them out of what it offers.
- In a pipeline, the request still holds the block when its next step is scheduled. By its code, vLLM then caches it again as the prompt's last checkpoint, and tells no connector. That is refused on a CPU without `--block-size`.

**Test.** `test_a_recurrent_state_from_inside_a_block_is_not_built_upon`, and the second half of `test_a_recurrent_state_from_inside_a_block_is_not_taken_for_that_at_its_end`.
For the refusals, `test_offloading_brings_back_no_recurrent_state_from_inside_a_block` and `test_a_pipeline_does_not_build_upon_such_a_state_either`.

**Cost.** The wrong hits, and by vLLM's code some right ones: a checkpoint inside a step that lies less than a block after the step's start. On vLLM 0.32, a model with recurrent layers cannot have both kvtarn and offloading.
