# A gateway's retry of a NIXL hand-off put wrong state in the pool

**Found by** reading the code, and then shown on vLLM 0.36. After the retry, the prefill server answered the conversation's next turn wrongly.

**Cause.** The first read frees the prefill server's blocks. vLLM lets a second one go ahead until the lease ends, and by then they may hold other prompts.
The retry's own answer is then wrong, with or without kvtarn. But the decode server also saved the state that it built on those blocks.

**Fix.** A decode server cannot know that another has read the blocks already. So every request that takes another server's state goes without the pool, and gets a salt.

**Cost.** A decode server saves no answer of a hand-off. The prefill server computes that state again with the next turn.

**Why it cannot save them.** 0.4.0 promised that every connector saves, and also that no answer is wrong. With NIXL only one can hold.

- A read is one-sided, and brings no hash or owner of the blocks. The prefill server hears of it afterwards, and only logs a late one.
- Remembering hand-offs does not help. A retry may go to another decode server, to which it looks exactly like a first try.
- Nor does a claim in the pool. The first reader may have no kvtarn, or be cut off from the pool, and it frees the blocks all the same.
- Comparing the blocks with what the prefill server saved covers only whole chunks. The prompt's tail stays unchecked, and all of the answer's state depends on it.

It would take a checksum of the state from the prefill server, carried in `kv_transfer_params` and comparable between layouts and numbers of ranks.
That is a new protocol between servers, and was not tried.

**Test.** `test_a_repeated_hand_off_leaves_no_wrong_state_in_the_pool`, in `tests/engines/test_vllm_combined.py`.
`tests/engines/bugs/decoder_saves_no_answer.py` shows the cost, and is open.
