# A gateway's retry of a NIXL hand-off put wrong state in the pool

**Found by** reading the code, and then shown on vLLM 0.36. After the retry, the prefill server answered the conversation's next turn wrongly.

**Cause.** The first read frees the prefill server's blocks. vLLM lets a second one go ahead until the lease ends, and by then they may hold other prompts.
The retry's own answer is then wrong, with or without kvtarn. But the decode server also saved the state that it built on those blocks.

**Fix.** A decode server cannot know that another has read the blocks already. So every request that takes another server's state goes without the pool, and gets a salt.

**Cost.** A decode server saves no answer of a hand-off. The prefill server computes that state again with the next turn.

**Test.** `test_a_repeated_hand_off_leaves_no_wrong_state_in_the_pool`, in `tests/engines/test_vllm_combined.py`.
