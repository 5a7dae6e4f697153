# A lone request preempted itself for ever

**Found by** a tester of the engines' connectors. With the pool down, a long prompt got no answer in 60 s.

**Cause.** Saves held blocks that had left the window, and vLLM was not told that they would come free.

**Fix.** `has_pending_block_frees` tells it, and hurries the saves. The request waits for them.

**Test.** `tests/engines/bugs/window_saves_preempt_for_ever.py`.
