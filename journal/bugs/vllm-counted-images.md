# One user got the answer about another's image

**How it showed.** With `--no-enable-prefix-caching --mm-processor-cache-gb 0`, a second server restored the state of the first one's image
for a different image.

**Found by** the outside review of 3cd7f4d.

**Cause.** The namespace covered a server's settings, and the connector took vLLM's hashes to cover the rest. With both caches off, vLLM
names images by a counter.

**Fix.** Such a server is refused.

**Test.** `tests/engines/test_vllm_reuse.py`, `test_a_server_that_would_answer_wrongly_is_refused[counted images]`.

**Cost.** A model that takes images cannot use the pool with both of those caches off.
