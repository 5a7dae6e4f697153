# Failed loads could deadlock vLLM for a model with local attention

**How it showed.** A burst of hits filled vLLM's cache with loads, and the nodes paused. The server then ran nothing, with 24 requests waiting, until their clients hung up. It was seen in 2 of 13 rounds on vLLM 0.36. With small windows and every load failing, it happens each time, on 0.32 too.

**Found by** a tester of the engines.

**Cause.** A load takes blocks for the last window only. A request whose load has failed is computed from its start, which takes more. vLLM frees its blocks, finds no room for it, and stops there. The requests behind it keep their loads' blocks until vLLM reaches them.

**Fix.** Such a request is passed over if it has found no room once, nothing runs, and others hold the blocks of loads that have ended. Each of those then runs or frees its blocks.
vLLM 0.36 ignores a connector's answer for a request whose load has failed, so the first version of the fix worked only on 0.32. That mark is now lifted for the one step.

Passing it over in every second step lost on paper: a queue of n such requests would take 2^n steps.

**Test.** `tests/engines/test_vllm_failed_loads.py`, on both versions. `test_vllm_full_of_loads.py` forces it for four more models, with room for one to two prompts and with all or half of the loads failing.
Without the fix, Llama 4 and Gemma 3 stop. LFM2 and Qwen3-Next did not, at those sizes.

**Cost.** None while anything runs. Otherwise a step for each request that finds no room.
