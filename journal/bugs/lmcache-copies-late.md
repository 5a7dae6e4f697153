# Behind LMCache, a pause of its server put another request's state into the pool

**How it showed.** LMCache's server was paused for 28 s in `lmcache_driven` mode, which is its default on a GPU. Another engine then restored 1,792 tokens of a different prompt, in 2 runs of 2.
With a sliding window a pause of a second was enough, since vLLM reuses the blocks that leave it while their request still runs.

**Found by** a tester of the clients and connectors.

**Cause.** In that mode the server copies out of the engine's blocks by itself. When it has missed two heartbeats, the worker reports every waiting copy as done, and vLLM reuses the blocks.
Nothing calls the copies off. By the code, a late load writes into reused blocks in the same way, and so does the background thread that `engine_driven` mode uses on a GPU.

**Fix.** The guard has the worker finish each copy within its step. An engine in `lmcache_driven` mode gets no seal, so it shares nothing through the pool, and logs what to set.
Holding the blocks until the server answers would not do: vLLM frees them without asking when it preempts a request or a load fails, and a server that has died never answers.

**Test.** `test_an_lmcache_server_that_was_paused_shares_no_block_that_was_reused`, in both modes. It runs on a CPU. The change has not been run on a GPU.

**Cost.** On a GPU two settings are now needed, and a step waits for its copies, and so for a paused LMCache server. That was not measured.
