# A lookup that died with LMCache's server held its request for five minutes

**How it showed.** LMCache's server stalled, a request arrived, and the server was killed and back before a heartbeat had failed. Later requests were answered, and that one waited.

**Found by** a tester of the clients and connectors.

**Cause.** [An earlier fix](lmcache-restart.md) bounded only the worker's calls. The scheduler's kept LMCache's timeout of 300 s, and only a failed heartbeat ended a lookup sooner.

**Fix.** The scheduler's calls have the same bound as the worker's, which is one heartbeat.

**Test.** `test_a_lookup_that_dies_with_lmcaches_server_waits_no_longer_than_a_heartbeat`.

**Cost.** If one call of a lookup takes over 10 s, the engine goes without LMCache until its next heartbeat. Clearing LMCache through vLLM is reported as failed if it takes that long.
