# Behind LMCache, an engine that died in mid-store left unwritten memory in the pool

**How it showed.** LMCache's server had `--shm-name`, and its engine was killed during a store. Half a minute later the pool had one more chunk, and another engine that restored it answered wrongly.

**Found by** a tester of the clients and connectors.

**Cause.** With that flag a store reserves shared memory, which the engine then fills and commits. When the server gives up a silent engine, it ends that engine's reservations as if they had been
committed, and so offers them to the pool. The adapter is not told which they are.

**Fix.** The adapter refuses to start with `--shm-name`. Without it, which is LMCache's default, a commit carries its own bytes.

**Test.** `test_the_namespace_covers_all_of_lmcaches_settings_but_the_harmless` has the refusal.

**Cost.** The state passes through a socket between the engine and LMCache's server. That was not measured.
