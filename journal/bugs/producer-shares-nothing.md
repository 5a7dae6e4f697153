# With a multimodal model, no server could load what a `kv_producer` saved

**How it showed.** Two servers of LLaVA differed only in `kv_role`. The consumer restored 0 of 1,030 tokens of plain text.

**Found by** a tester of the clients.

**Cause.** vLLM turns on `enable_mm_embeds` and `allow_missing_mm_embeddings` for every role that loads. Both went into the namespace, and into the seal behind LMCache.

**Fix.** Both are harmless now. Their uses in vLLM 0.32 and 0.36 decide which requests are accepted, and a medium's identifier covers the embeddings that a client sends.
Where every limit on media is 0, the first also decides whether the server takes media at all. Such a server computes only text, and `limit_per_prompt` was harmless already.

**Test.** `test_the_role_does_not_separate_servers_of_a_model_that_sees` in `tests/engines/test_vllm_namespaces.py`, and the last in `test_lmcache_keys.py`.

**Cost.** The namespaces of multimodal models change, so their servers start cold once.
