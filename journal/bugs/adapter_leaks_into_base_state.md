# An adapter's state was saved under the base model's keys

**Found by** a tester of the engines' connectors. An idle server restored 1,024 tokens of it, and 6 of its 6 tokens were wrong.

**Cause.** On a CPU, vLLM 0.32 takes a token's slot of -1, which means no adapter, for the last slot.

**Fix.** `confine_adapters` zeroes those tokens' inputs to the kernels, also behind LMCache. Such servers get a new namespace, since the old one may hold wrong state, so their cache starts cold once.

**Test.** `tests/engines/bugs/adapter_leaks_into_base_state.py`.
