# A token that may only read killed the engine

**How it showed.** With a token from `kvtarn token --read`, vLLM died at its first prompt of a whole chunk. Found by a tester of the clients and connectors.

**Cause.** The client rejects such a publish as it is started. The adapters expected `Rejected` only as a call's result, so it ended the saver's thread.

**Fix.** `Cache`, which all three adapters use, takes any `OSError` from starting a call for a miss, and logs it once.

**Test.** `test_a_save_with_a_token_that_may_only_read_is_a_miss`, in `tests/python`, and a real server in `test_vllm_failures.py`.

**Cost.** None.
