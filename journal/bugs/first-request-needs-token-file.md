# A healthy vLLM server died at its first request if its token's file was empty just then

**How it showed.** `KVTARN_TOKEN_FILE` was emptied after `/health` had passed. The first request ended the engine with "cannot read a token".

**Found by** a tester of the clients.

**Cause.** A worker learned the namespace from its first step's plan, and made its client only then. That constructor raises.

**Fix.** The scheduler gives the workers the namespace while vLLM starts, and plans no longer carry it. So a worker with bad credentials stops the start, and a client that exists takes later trouble with the file for a miss.
The adapters for SGLang and LMCache already made their clients at the start.

Retrying the constructor at each step lost: a machine that lacks the file would then start, and miss for ever.

**Test.** `test_a_token_file_that_is_emptied_before_the_first_request_fails_none` in `tests/engines/test_vllm_namespaces.py`.

**Cost.** One more call to the workers at the start.
