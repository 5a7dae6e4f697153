# Behind LMCache and inside MultiConnector, a failed load failed its request

**How it showed.** LMCache's server was paused for two heartbeats. The scheduler then found a hit that the worker did not load, and the request ended in an error.

**Found by** a tester of the clients and connectors. The developer who fixed that found the other two faults below.

**Cause.** The guard set `kv_load_failure_policy` on the configuration that it was given. MultiConnector gives each connector a copy, and the scheduler reads the original.
Nor did the guard look at what else was in MultiConnector. Whatever another connector had loaded, it stored for the whole fleet.
And with the engine in a process of its own, the first request killed the server, since MultiConnector looks up a connector's metrics by a name that was not registered.

**Fix.** It sets the policy on the engine's own configuration. If there is any other connector, it gives no seal. It registers its name, as kvtarn's own connector does.

**Test.** `test_a_load_that_fails_inside_multi_connector_is_recomputed` and `test_an_engine_with_another_connector_beside_the_guard_shares_nothing`.

**Cost.** An engine with LMCache beside NIXL, or any other connector, has LMCache's own memory and nothing of the pool.
