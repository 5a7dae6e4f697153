# Behind LMCache, a sliding window's empty blocks were saved as a prompt's head

**How it showed.** After one outage of LMCache's server, another engine answered 10 of 10 prompts of a Mistral model wrongly.

**Found by** a tester of the clients and connectors.

**Cause.** When LMCache lacks the head of a prompt that vLLM's own cache has hit, it stores from the first token. But before a layer's window, such a hit has only vLLM's null block.

**Fix.** The guard drops any store that names the null block, except for a recurrent layer, where LMCache expects it. Without that exception, a tester of this fix found that such models stored nothing.

**Tests.** `test_blocks_that_have_left_the_window_are_not_saved` and `test_a_recurrent_model_stores_from_steps_of_several_blocks`.

**Cost.** The sound chunks of the same step are dropped too. They would have lain behind a hole.
