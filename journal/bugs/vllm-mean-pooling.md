# An embedding server with mean pooling died at its first hit

**How it showed.** The server ended as soon as a prompt was restored.

**Found by** the outside review of 3cd7f4d.

**Cause.** Mean pooling needs the output of every token, and a restored token has none.

**Fix.** Such a server is refused. One that pools the last token still restores.

**Test.** `tests/engines/test_vllm_reuse.py`, `test_a_server_that_would_answer_wrongly_is_refused[mean pooling]`.

**Cost.** Such servers cannot use the pool.
