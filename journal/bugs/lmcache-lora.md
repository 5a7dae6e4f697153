# Behind LMCache, a request got a LoRA adapter's state

**How it showed.** One server was asked with an adapter. Another was then asked the same prompts without it, and answered wrongly. Found by the outside review of 3cd7f4d.

**Cause.** LMCache's keys do not name a request's adapter, and a plug-in sees nothing of a request but its keys.

**Fix.** The adapter starts only when it is given the engine's command line, and refuses one that has LoRA.

**Test.** `test_lmcache_does_not_start_for_an_engine_with_lora`, in `test_lmcache_behind_vllm.py`, and the table of refusals in `test_lmcache.py`.

**Cost.** An engine with LoRA cannot reach the pool through LMCache. The vLLM connector serves its base model.

**Later.** The command line could be untrue, so [a guard inside the engine](lmcache-believes-engine.md) now keeps such requests out of LMCache.
