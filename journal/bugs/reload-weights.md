# A server that reloaded its weights kept using the pool

**How it showed.** After `reload_weights`, a vLLM server restored the old weights' state, and saved the new weights' state for a server that nobody had touched. Found by the outside review of 3cd7f4d.

**Cause.** Only vLLM's weight transfer was refused. vLLM does not tell a connector of its other ways to replace weights.

**Fix.** The connector wraps the worker's methods that replace or discard weights, and leaves the pool at the first call of one
([engine-adapters.md](../engine-adapters.md#what-a-request-or-a-model-brings)). LMCache's adapter cannot see that call, so it refuses an `engine` with `VLLM_SERVER_DEV_MODE`, which opens it to HTTP.

**Test.** `test_a_server_whose_weights_are_replaced_or_discarded_leaves_the_pool`, in `test_vllm_reuse.py`.

**Cost.** Such a server has no hits until it restarts, even if it reloaded the same weights.
