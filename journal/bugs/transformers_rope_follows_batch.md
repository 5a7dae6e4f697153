# State was saved with the RoPE of the longest prompt in its step

**Found by** a tester of the engines' connectors. With vLLM's `--model-impl transformers`, one server computed 1,400 tokens. Another restored 768 of them for a shorter prompt, and 6 of its 6 tokens were wrong.

**Cause.** Transformers picks the frequencies of dynamic RoPE and LongRoPE by the greatest position in a step. Only SGLang's adapter had a rule against that, and it did not know of SGLang's own Transformers backend.
LMCache's adapter had a second copy, for LongRoPE under SGLang alone.

**Fix.** `engines/_rope.py` has the rule, and each adapter says which kinds follow the batch in its engine. Such a server is refused, with the length that is safe. Behind LMCache it gets no seal.
LMCache's adapter cannot see which backend an engine with no guard has picked, so there it shares neither kind.

**Cost.** Those servers use the pool only within the model's original context. With `trust_engine`, such a model needs `model.NAME` in `harmless`.

**Test.** `tests/engines/bugs/transformers_rope_follows_batch.py`, and the tests of RoPE in `test_sglang.py` and `test_lmcache.py`.
