# Behind LMCache, a prefix LM got another question's state

**How it showed.** Two vLLM servers of a prefix LM each had an LMCache server, and a true `engine`. The second answered wrongly about a prompt that began like one that the first
had seen. Found while mending [the adapter's other faults](lmcache-serde.md), by testing a warning in its guide.

**Cause.** Such a model's state for a token depends on the tokens after it. LMCache caches it regardless, and no flag shows what kind of model is served.

**Fix.** LMCache's keys begin with the model's path or name. The adapter reads that model's `config.json`, and shares its state only if the architecture is a generative one, and nothing in
the file speaks of attention that is not causal. A file that it cannot read counts against the model. The operator can vouch for one.

**Test.** `test_a_prefix_lm_shares_nothing`, in `test_lmcache_behind_vllm.py`. `test_lmcache.py` has the other configurations.

**Cost.** An LMCache server that cannot read the model's files shares nothing until they are mounted, or the model is vouched for. That shows at the first request, and not at start-up.

**What is left.** A model that is not causal, and says so in no way that the adapter knows, passes. LMCache's own memory still gives such a model wrong state on one server.
