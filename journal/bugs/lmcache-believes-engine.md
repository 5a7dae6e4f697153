# Behind LMCache, the adapter believed what it was told of the engine

**How it showed.** A vLLM server had a flag that `engine` left out, or reloaded its weights. A server behind another LMCache server then answered its prompts wrongly. Found by a tester
of the LMCache adapter. By reading, "sglang" in a path before "vllm" also let an `engine` through that did not name the guard.

**Cause.** The adapter runs in LMCache's server, and knew the engine only from a text that the operator wrote.

**Fix.** `GuardedLMCacheConnector` already ran inside the engine. It now makes the facts that kvtarn's own connector makes, and adds their hash, the *seal*, to the model's name in LMCache's keys. The
adapter shares no key without one, so an engine that lacks the guard shares nothing, whatever `engine` says. The seal is not in the cache salt, which a client can choose and on which LMCache's quotas rest.
The guard gives none to a server that our own connector would refuse, and keeps the same requests out. Once a call other than a step has gone to the workers, the scheduler asks them
whether the weights changed, before its next lookup.

**Test.** The last four in `test_lmcache_behind_vllm.py`, and `test_keys_without_a_seal_are_shared_only_on_the_operators_word`.

**Cost.** The keys change, so these servers start cold, and the seal shows in LMCache's metrics as part of the model's name. The guard takes only the versions of vLLM that our connector takes. SGLang behind LMCache
has no guard, and shares nothing unless the operator sets `trust_engine`. The guard overrides one private method of LMCache's connector.
