# A length that was fitted to memory hid LongRoPE's factors

**Found by** a tester of the engines' connectors. One server had `--max-model-len -1`, which came to 896. Another was given 896, restored the first one's state, and 6 of its 6 tokens were wrong.

**Cause.** vLLM picks the factors as it builds the model, and lowers the length afterwards. The namespace had only the lowered one, and so had the seal behind LMCache.

**Fix.** That fact now also holds the length for which the model was built. It keeps its name, so `harmless` covers it as before.

**Cost.** Servers with a lowered length start cold once. So do all with LongRoPE, since their old namespaces may hold state of either kind.

**Test.** `tests/engines/bugs/fitted_length_hides_rope.py`.
