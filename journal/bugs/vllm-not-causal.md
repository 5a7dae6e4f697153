# A model whose attention is not causal was accepted, and answered wrongly

**How it showed.** Under vLLM 0.36, a prefix LM restored a beginning whose state came from another question.

**Found by** the outside review of 3cd7f4d.

**Cause.** vLLM 0.36 dropped the attribute by which 0.32 marks such attention, and the guard read its absence as false.

**Fix.** The guard goes by the layers' classes, and no check has a default for an attribute that is gone.

**Test.** `tests/engines/test_vllm_reuse.py`, `test_a_server_that_would_answer_wrongly_is_refused[prefix LM]`.

**Cost.** Such models are refused.
