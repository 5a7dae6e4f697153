# A restart of LMCache's server hung vLLM

**How it showed.** LMCache's server was killed and started again. The engine's next request had no answer in five minutes.

**Found by** a tester of the clients and connectors.

**Cause.** The guard [has each step wait for its copies](lmcache-copies-late.md). A server that has restarted does not know the worker, and never answers its copies. Each of a store's two calls
waited for LMCache's timeout of 300 s.

**Fix.** Each call waits as long as a heartbeat does. If a copy fails after such a wait, the worker takes the server for lost, and so registers again at the next heartbeat that is answered.
A call that is answered late does no harm, since it carries its own bytes.

**Test.** `test_an_engine_goes_on_when_its_lmcache_server_is_killed_and_started_again`.

**Cost.** One step still waits for up to 20 s. A copy that takes over 10 s is given up, unless `lmcache.mp.heartbeat_interval` is raised.
