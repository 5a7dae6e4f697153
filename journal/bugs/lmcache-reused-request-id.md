# Behind LMCache, a reused request id got another prompt's keys

**How it showed.** With `VLLM_DISABLE_REQUEST_ID_RANDOMIZATION`, a request had the id of an earlier one whose end LMCache's server had not heard of. Its answer was wrong.

**Found by** a tester of the clients, by reading.

**Cause.** LMCache's server keeps the hashes of a request's chunks under its id, and does not compute them again when other tokens come with that id. Loads and stores both use them.

**Fix.** An engine with that variable goes without LMCache, and logs why. Only withholding the seal would have left LMCache's own memory to answer wrongly.
The variable was always among the seal's facts, so no other engine reads what such an engine stored.

**Test.** `test_a_reused_request_id_is_not_answered_from_another_prompts_state` in `tests/engines/test_lmcache_namespaces.py`.

**Cost.** Such an engine has no hits from LMCache. Without the variable, two requests to which a client gives one id are kept apart by vLLM's 32 random bits.
