# Behind LMCache, a half-computed chunk was saved for the whole fleet

**How it showed.** A request with `prompt_logprobs`, whose head was in LMCache, had to wait for blocks. Another server then restored its prompt, and answered wrongly in 3 runs of 3. No fault was needed.

**Found by** a tester of the clients and connectors.

**Cause.** vLLM discards the hit of such a request, and computes from the first token. LMCache went on counting the hit as computed, and so stored a chunk as soon as its blocks were allocated.
If the step ended inside the last block, the chunk had that block's old contents. By the code, a load that fails behind a local hit did the same.

**Fix.** Before each step, the guard sets LMCache's count from vLLM's own.

**Test.** `test_a_hit_that_vllm_discards_is_not_taken_for_computed`, in the engines suite.

**Cost.** None.
